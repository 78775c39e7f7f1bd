# A restore took the person's second device for its earlier self, and a retry posted twice

- **Found by** a model acting as tester, on real nodes, in the check of [origins](../ids-and-origins.md). 366cc61 waited.
- **How it showed.** A phone was set up from a laptop's backup, and the two later ran together. One was restored while the other, which alone held its last message, was off. The recovery ended after 40 s, and the retry made a second message.
- **Cause.** All copies of a folder had one origin, and a restore replaced every name of it. The two took different origins only when they linked. A member that was away did not learn that, and the laptop kept the origin that was in the phone's backup.
- **Fix.** A copy takes an origin of its own with its ID, and replaces only the names of the folder that it is a copy of. If that has raised its turn, it may have outlived the very copy that is being put back. It is then replaced only once all others have answered, and while no other name is replaced.
- **Tests.** `TestBackupWaitsForASecondDeviceThatNobodySawBesideIt` and `TestSecondDeviceThatIsRestoredWaitsForItsOriginal` fail without it. Case `devices/restore_waits_for_live_clone`, in both kinds.
- **Cost.** [A backup that is restored twice](restored-twice-leaves-ghost.md), at two addresses, waits until `GiveUp` again. So does a restore whose original has raised its turn since the backup, if [another name with its key](cancelled-leave-blocks-restore.md) has been replaced since.
- **Rejected.** A copy could keep the shared origin until its recovery ends, so that a failed trial leaves no name behind. But the others may have met the phone only in those 40 s, and the retry would post twice. The first test has that history.
