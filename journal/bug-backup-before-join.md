# A backup from before a join never knew its keys in that channel

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** A retry posted twice, although the first message was in the log.
- **Cause.** All that a stamp rests on was drawn at the join.
- **Fix.** In a new membership the nonce rests on the key and the channel alone, and only the signature on the salt. A backup holds a file `restored`, and a folder with that file also goes by the nonce and the payload in the channels that it joins.
- **Rejected.** One salt for the whole folder, since two devices made from one empty folder would then drop each other's sends.
- **Tests.** `TestBackupFromBeforeTheJoinKnowsItsKeysOnceItHasTheirMessages`; case `backup_before_join_forgets_keys`.
- **Left.** Such a join starts no recovery, or every later join would, so a retry before the catch-up is a new message. A restored folder takes another device's message with the same key and payload for its own.
