# A first restore at a new address waited for its own original

- **Found by** a model acting as tester, at 467b079. c127f9f and ea1bc4c do not have it.
- **How it showed.** With every member online, each send got 429 until `GiveUp` (real, 3 of 3 runs of each kind): a backup that c127f9f made; a backup from before the first link; and an original that had since lost power, with zeros at the end of its log.
- **Cause.** [A restore takes a new member ID at once](backup-shares-member-id.md). The old ID was marked as replaced only if the stored roll named it, and the first two backups have no roll.
  In the third, the ID was made from the mark, so the original's own recovery had given it an ID that the backup could not know. A rule that passed over such IDs hid this until it was undone, since it let a retry post twice.
- **Fix.** The ID that a folder had before a start is worked out from its settings, and not from its roll. The ID has a number of its own, which damage leaves alone: only a copy takes another.
  A recovery still draws a mark, since even one that only refetches cannot prove that no later message of its chain is out there.
- **The same cause elsewhere.** Each recovery from damage left a replaced name on every roll. The last leaver waited for it, and 48 of them made a crowd of two members, in which a recovery waits for no known member.
- **Tests.** `TestBackupWithNoMemberListDoesNotWaitForItsOriginal`, `TestBackupDoesNotWaitForAnOriginalThatWasDamagedSince` and `TestDamageLeavesNoNameForTheLastLeaverToWaitFor` all fail without it. Case `restores/first_restore_does_not_wait_for_original`, in its three kinds.
- **Cost.** A field in the settings. If it is absent, the mark stands for it.
