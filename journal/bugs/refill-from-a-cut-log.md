# Keepers refilled from a log that had just been cut

- **Found by** a model that tested the fix in [keeper-mends-for-ever.md](keeper-mends-for-ever.md), which had caused it (`cases/fleet_operations/accept_loss_keeps_sound_records.py`).
- **How it showed** (real). Two folders were lost, and one record of the third was damaged. After `accept-loss` the two said ready without 21 sound, kept messages, and a `Sync` succeeded without them.
- **Cause.** Giving a record up cuts the log there, and delivers the rest again a commit later. The siblings took the heads in between for all that there was.
- **Fix.** Until the rest is on disk again, the keeper's report says that its heads are not all. A sibling whose disk is not whole stays barred, and owes the heads that follow.
- **Test.** `TestARefillWaitsForWhatASiblingHasSetAside` fails without the fix.
- **Cost.** A refill waits for a sibling's mending.
