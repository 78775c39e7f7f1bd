# A backup from before a join never knew its keys in that channel

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** A retry posted twice, although the first message was in the log.
- **Cause.** All that a stamp rested on was drawn at the join, so the backup could not tell its later self from another device with its key.
- **Tried, and undone.** A folder that had been restored took a message with the key's nonce and the same payload for its own. Another model acting as tester showed that it then dropped, in silence, a send that a second device had made alike.
  That is worse than a duplicate. `TestRestoredFolderTakesNoOtherDevicesMessageForItsOwn` and the case `restored_drops_twins_key` guard against it.
- **Rejected.** One salt for the whole folder, since two devices made from one empty folder would drop each other's sends in the same way.
- **Fix.** A folder draws a secret at its first start, the file `line`. A join's salt is a hash of that, the channel and the join's own mark. So two joins by one line have different stamps, and each can check the other's exactly, from the mark in the message.
  A restored backup takes such a message for its own if it is from before the restore, and was there when it had caught up. To any other folder of the line the key is [in doubt](keys-in-doubt.md).
  A retry could still come before the message was back, so a restored folder recovers in each channel that an invite brings it into, until it has compared with its neighbours.
- **Tests.** `TestCopyFromBeforeAJoinPostsNoRetryTwice` and `TestDevicesMadeFromOneFolderLoseNoSendThatIsAlike` fail without it. Case `backup_before_join_forgets_keys`.
- **Cost.** One small file. A folder that was ever restored cannot send in a new channel before it has caught up there, or until `GiveUp`.
  Two devices made from one folder refuse a send that is like the other's in key and text, until they have seen each other write.
- **Left.** A backup that an earlier release made has no line, and one that joins from now does not get the message.
  A message with no date, or under a later mark than its join's, is in doubt, so its retry gets the error and not the ID.
  A backup that is restored beside an original that goes on shares the keys from before the restore with it, as it does in the channels that it holds.
