# After a move by backup, leaving on the old machine took the new one off the roll

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** The holders left while the new machine was off, and five confirmed messages were on no disk.
- **Cause.** A channel took its member ID from its mark before the recovery drew a new one. So for its whole first run a backup had the ID of its original, whose word that it had left spoke for both.
- **Fix.** A backup draws its mark first.
- **Tests.** `TestOldPhoneThatLeavesDoesNotSpeakForTheOneRestoredFromItsBackup`; case `leaving/history_outlasts_change_of_device`.
- **Cost.** The original's ID stays on the rolls as replaced, so the last leaver waits for it. That was so after the first restart already.
- **Left.** A plain copy, and a backup that still has the mark of format 1, keep the original's ID until they have drawn a mark and restarted.
