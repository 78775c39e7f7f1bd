# A gap of 10 KB found no room in a budget that was 3% used

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A node with 20 channels and a budget of 64 MiB never refilled 40 short lines, and told leavers that it did not want them (real, 4 of 4 runs). With 70 channels and 16 MiB it refilled nothing at all.
- **Cause.** The bytes since the gap were counted in whole files, and so included older photos. The room was an equal share, however little the other channels used. And a reserve of 128 KiB had to fit into half of it.
- **Fix.** The count begins at the record that first reached the gap's height. While the node uses under half of its budget, the room is the whole budget. The reserve shrinks with the room, down to one message of the largest size.
- **Tests.** The five forms of `TestAGapThatFitsIntoHalfOfTheRoomIsRefilled` fail without the fix. The case is `gaps/gap_is_refilled_under_a_roomy_budget`.
- **Cost.** A room of under about 150 KiB still gets nothing back, since a gap's size is unknown until it comes.
