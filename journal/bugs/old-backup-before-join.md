# A backup of an earlier release from before a join posted a retry twice

- **Found by** a model acting as checker, in the simulator. It repeats on real nodes at ccc9f58.
- **How it showed.** A folder was backed up under c127f9f, was upgraded, joined a channel and sent there. Restored, it joined again and retried. The text was there twice.
- **Cause.** A backup finds the messages of a [later join](backup-before-join.md) by its line. This one had none, and drew another than its original had. It did not know that it had been restored either, so it did not wait.
- **Fix.** A folder with no line is a backup if one of its channels says so. For a day, in a channel that it joins, it catches up first and notes the last 256 messages with its key.
  A nonce depends on only 16 bits of the line. So a send with the payload of one of those tries its key with all 65,536, and a hit is [refused](../keys-in-doubt.md) with that message's ID.
- **Rejected,** and not built. Refusing by the payload alone, as for format 1: every short text that the folder had written would be refused once. Making the line from an older channel's mark: the backup and its original need not have the same channels.
- **Tests.** `TestBackupOfAnEarlierReleaseFromBeforeAJoinPostsNoRetryTwice` fails without it. Case `upgrade/format3_backup_from_before_join_posts_once`.
- **Cost.** On that day such a send takes 65,536 hashes, and is refused if a second device with the key has sent the same key and text.
- **Left.** A plain copy, a backup that has no channel, and one of format 2 are not known for what they are, and still post twice.
