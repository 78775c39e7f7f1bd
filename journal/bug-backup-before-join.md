# A backup from before a join never knows its keys in that channel

This bug is open.

- **Found by** a model acting as tester, on real nodes.
- **How it shows.** A retry posts twice, although the first message is in the log. Case `backup_before_join_forgets_keys`.
- **Cause.** All that a stamp rests on is drawn at the join, so the backup cannot tell its later self from another device with its key.
- **Tried, and undone.** A folder that had been restored took a message with the key's nonce and the same payload for its own. Another model acting as tester showed that it then dropped, in silence, a send that a second device had made alike.
  That is worse than a duplicate. `TestRestoredFolderTakesNoOtherDevicesMessageForItsOwn` and the case `restored_drops_twins_key` guard against it.
- **Rejected.** One salt for the whole folder, since two devices made from one empty folder would drop each other's sends in the same way.
