# After an upgrade from the first release, a member with a limit marked new messages late

- **Found by** a model acting as tester, at ccc9f58, in 6 of 6 runs (real).
- **How it showed.** Two members upgraded first and wrote ten messages, while a member with a byte limit trimmed thousands on the old side. After its own upgrade it got 8 to 10 of the ten marked late, though they were in order.
- **Cause.** While the first two caught up, their heads brought it old, lone messages of format 1 again. It cannot tell those from another device's, so each is a gap. It does not wait for their cites, and so marked everything lower as a possible ancestor.
- **Fix.** A message of format 1 follows nothing of a later format. So its gap marks only lower messages of format 1. That height is one more entry in the file `waived`, and is lent with a cut.
- **Tests.** `TestGapOfFormat1MarksOnlyMessagesOfThatFormat` fails without the fix. Case `upgrade/format1_new_messages_are_not_late` passed 5 of 5 runs.
- **Left.** Those old messages are still reported as gaps, as [forgetting.md](../forgetting.md) says. A folder that has already stored the height keeps it.
- **Cost,** by the code and not measured. One more entry in that file.
