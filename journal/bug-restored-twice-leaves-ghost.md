# A backup that was restored twice left a member that never answers

- **Found by** a model acting as tester, in the check after the fixes.
- **How it showed.** With every real member online, sends got 429 for good, in 4 of 4 runs (real, at 70675e5).
- **Cause.** Since [a restore takes its own member ID at once](bug-backup-shares-member-id.md), the first machine's ID stayed on every roll, and the second replaced only the ID that the backup had.
  Taking any member with the own key for the folder itself was tried for a related wait, and let a retry post twice.
- **Fix.** The restores of one backup share an [origin](ids-and-origins.md), and each replaces the earlier ones. Replaced names no longer make a crowd.
- **Tests.** `TestRestoreReplacesEveryEarlierIDOfItsDevice` and `TestManyRestoresMakeNoCrowd` fail without it. `TestBackupWaitsForACopyThatHasRunBesideItsOriginal` guards the other side. Case `restored_twice_leaves_ghost`, in both kinds.
- **Left, with no fix possible.** The last leaver keeps its copy for a replaced member, and a copy that has run beside its original is waited for until it leaves. The design says why.
