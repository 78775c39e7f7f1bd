# Under a full quota, meetings can be too short for a receipt (open)

- **Found by** seed 91002800 of `skein-lab fuzz --brief`, at 62545ba5.
- **How it showed** (simulated). Every member had every message, and 35 stayed unconfirmed for 40 minutes.
- **Cause.** Full keepers give no receipts, so the author must be linked to a holder. By its trace, such links came up only in the last moment of its wakes of about 2 s.
- **Not tried,** for lack of time: passing receipts on through the keepers, as testimonies are.
- **Test.** `TestSeedsThatShowOpenBugsOfBriefSleepers`, expected to fail.
