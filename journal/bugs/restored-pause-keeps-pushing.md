# After a restore, Pause did not mute a later subscription

- **Found by** a model acting as tester, at 027ec258 (`cases/subscriptions/pause_ends_pushes_after_restore.py`).
- **How it showed** (real). The backup was older than the subscription. `Pause` succeeded, and pushes went on. In a scripted test, a later pause also outlasted the restore, which lost pushes.
- **Cause.** A pause is a new row with the same endpoint, which the restored folder does not know.
- **Fix.** Keepers answer an amendment that fits no row with the device's latest. The folder takes the latest of two keepers' for its own, and amends that. A restored folder with no subscription asks once.
- **Not chosen** (argued). An end in place of the pause would leave `Resume` with no pushes. A keeper that muted whichever endpoint it has could bring back a replaced one.
- **Tests.** `TestARestoredFolderPausesAndResumesALaterSubscription` and `TestARestoredFolderEndsALaterPauseAndRevivesNoEndedSubscription`, seen to fail.
- **Cost.** One call after a restore. Whoever has a backup and its key can learn the device's present endpoint and its secret. Keepers of bd7c819 tell nothing, and a folder with no subscription asks only if it knows that it is old.
