# A backup from before a join posted a retry twice

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** A retry posted twice, although the first message was in the log.
- **Cause.** All that a stamp rested on was drawn at the join, so the backup could not tell its later self from another device with its key.
- **Tried, and undone.** A folder that had been restored took a message with the key's nonce and the same payload for its own. Another model acting as tester showed that it then dropped, in silence, a send that a second device had made alike.
  That is worse than a duplicate. `TestRestoredFolderTakesNoOtherDevicesMessageForItsOwn` and the case `devices/restored_folder_ignores_twins_key` guard against it.
- **Rejected.** One salt for the whole folder, since two devices made from one empty folder would drop each other's sends in the same way.
- **Fix.** A folder draws a secret at its first start, the file `line`. Nonces come from that, and a join's salt from that and the join's own mark. So a copy from before the join finds the message, and its key is [in doubt](../keys-in-doubt.md): the retry is refused, with the message's ID.
  A retry could still come before the message was back. So for a day after a restore, a folder that an invite brings into a channel first compares with its neighbours.
- **Two bugs of the first form of that fix,** found by another model acting as tester.
  - A restored folder returned the ID if the message was dated before the restore. A phone that was set up from a laptop's backup then lost a send that was like the laptop's: a second restore moved the date, and dates lag in a burst.
    No better date helps. A backup that is opened beside an original that goes on has the same files, and gets the same messages, as one whose original is dead. So that rule is gone.
  - The wait had no end, and came at every join for the folder's life, so a send could not be saved offline. It now ends after 5 s with no link.
- **Tests.** `TestCopyFromBeforeAJoinPostsNoRetryTwice` and `TestDevicesMadeFromOneFolderLoseNoSendThatIsAlike` fail without the fix. `TestDeviceThatIsRestoredLaterTakesNoOtherDevicesMessageForItsOwn` and `TestRestoredFolderSavesASendInANewChannelWithNobodyInReach` fail with its first form.
  Cases `devices/twice_restored_folder_ignores_twins_send`, `restores/later_channel_needs_no_recovery`, and `backup_before_join_posts_twice`.
- **Cost.** One small file, and that wait. The retry gets an error in place of the ID.
  Two devices made from one folder refuse a send that is like the other's in key and text, until they have seen each other write.
- **Left.** The refusal is not the promised ID, so `retries/key_returns_to_backup_from_before_join` is an expected failure. The retry posts twice if its message is not in the log: nobody is in reach (`TestBackupFromBeforeAJoinThatRetriesAlone`), or the folder joins from now. `TestRetryFromABackupFromBeforeAJoin` shows that. A backup of an earlier release has no line, and [a fix of its own](old-backup-before-join.md).

**Fixed by [posting once](../posting-once.md).** Tags rest on `line` alone, so the retry gets the first ID, or is marked as a repeat. A second device from such a backup needs `NewDevice`.
