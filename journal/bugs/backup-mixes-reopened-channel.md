# A channel that opened during a backup left a mixed copy

- **Found by** a model acting as tester, on real nodes (`cases/backups/is_consistent_when_channel_reopens.py`), just after channels had begun to [open again by themselves](read-only-start-sets-aside.md).
- **How it showed.** The backup passed for whole. Restored, it had lost a table of keys, and 100 of 100 retries posted twice.
- **Cause.** A backup lists the files of a channel that is set aside, and reads them later. Nothing kept an open from changing them in between. By the code, `Join` could always do that.
- **Fix.** The node's own tries wait for a running backup. A `Join` must not wait for a slow one, so it makes the backup fail.
- **Test.** `TestChannelThatIsSetAsideDoesNotChangeUnderABackup`, which fails both ways without the fix.
- **Cost.** Such a backup must be taken again.
