# A pass that had been accepted was lost

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A third attach replaced the second. A keeper that missed an attach passed its ticket on to the others. A larger pass did nothing at the account's limit of channels (real, 3 of 3 each).
- **Cause.** A channel had one spare, siblings never merged it, and a move within an account counted as a further channel.
- **Fix.** A channel keeps its 32 roomiest passes in its annex, and an attach waits until they are on disk. It moves to a pass that has room for it as it is.
- **Tests.** `TestAChannelHasTheRoomOfItsLargestPass` fails without the fix. `quotas/smaller_pass_does_not_replace_spare`, `quotas/absent_keeper_learns_of_spare_pass`, `quotas/larger_pass_works_at_channel_limit` pass (real). `TestEveryPassOutlastsAnAbsenceAndEveryDisk` fails without it too.
- **Cost.** A new field in the settings. A keeper of bd7c819 sees only the best spare.
