# Under a full quota, meetings can be too short for a receipt (open)

- **Found by** seed 91002800 of `skein-lab fuzz --brief`, at 62545ba5.
- **How it showed** (simulated). Every member had every message, and 35 stayed unconfirmed for 40 minutes.
- **Cause.** Full keepers give no receipts, so the author must be linked to a holder. By its trace, such links came up only in the last moment of its wakes of about 2 s.
- **Tried in vain,** on seed 131800048 of `--brief --tunnels` at 0fe3b940: counting the time without any link towards the 10 s, while the keepers refuse. The unconfirmed messages fell from 210 to 45, which is within what a change of timing does, so it is not kept.
- **Not tried,** for lack of time: passing receipts on through the keepers, as testimonies are.
- **Test.** `TestSeedsThatShowOpenBugsOfBriefSleepers` and its twin for tunnels, expected to fail.
