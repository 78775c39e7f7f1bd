# A backup that was restored twice leaves a member that never answers (open)

- **Found by** a model acting as tester, in the check after the fixes.
- **How it showed.** With every real member online, sends got 429 for good, in 4 of 4 runs (real, at 70675e5).
- **Cause.** Since [a restore takes its own member ID at once](bug-backup-shares-member-id.md), the first machine's ID stays on every roll, and the second replaces only the ID that the backup had.
- **State.** That fix caused this, and stays, because the bug before it lost confirmed messages. Taking any member with the own key for the folder itself was tried for a related wait, and let a retry post twice. A fix needs the IDs of one backup's restores to be related to each other.
- **Test.** `cases/bugs/restored_twice_leaves_ghost.py`, which is expected to fail.
