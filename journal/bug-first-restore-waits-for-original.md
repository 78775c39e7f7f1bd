# A first restore at a new address waits for its own original (open)

- **Found by** a model acting as tester, at 467b079. c127f9f and ea1bc4c do not have it.
- **How it showed.** With every member online, each send got 429 until `GiveUp` (real, 3 of 3 runs of each kind): a backup that c127f9f made; a backup from before the first link; and an original that had since lost power, with zeros at the end of its log.
- **Cause,** by reading. [A restore takes a new member ID at once](bug-backup-shares-member-id.md). The old ID is marked as replaced only if the stored roll names it, and the first two backups have no roll. In the third, the original's own recovery has drawn an ID that the backup cannot know.
  A rule that passed over such IDs hid this until it was undone, since it let a retry post twice.
- **State.** No fix has been tried. The fix that caused it stays, because the bug before it lost confirmed messages. For the first two kinds, `drawOwnID` should put the old mark's ID on the roll as the folder's own before it draws. The third needs a recovery that only refetches to keep its mark.
- **Test.** `cases/bugs/first_restore_waits_for_original.py`, which is expected to fail. Its arguments choose the kind.
