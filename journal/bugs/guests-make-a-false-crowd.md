# Guests that had left made a channel of three a crowd

- **Found by** a model acting as tester, at bd7c819 (`cases/restores/waits_for_known_member_among_guests.py`).
- **How it showed** (real). About 46 guests joined and left properly while one member napped. A restored author then waited only 40 s, as in a crowd, and a reader got her second message before her confirmed first.
- **Cause.** A member that misses a farewell asked who has left only once an hour. At 48 names its roll became a crowd, which spreads and is never undone.
- **Fix.** It also asks its two oldest neighbours whenever a roll of 24 or more has grown by eight, if it misses that many. My first version asked at any size, and one seed of `TestQuietChannelFlowsBesideOneThatOverloadsEveryUplink`, with 20 members, then had a p99 of 1,241 ms against a bound of 600 (simulated). A roll that is taken in strikes its leavers first.
- **Test.** Seen to fail before: `TestGuestsThatLeaveWhileAMemberSleepsMakeNoCrowd`.
- **Cost,** by the code. Two exchanges of rolls for each eight names, and at a start that misses eight members.
- **Left.** A member that only ever meets guests cannot learn that they have left. A crowd that has formed stays one.
