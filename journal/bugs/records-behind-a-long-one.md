# Records behind a long one never reached the keepers

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** After a purge of 7,000 posts, a moderator redacted a post and synced by keepers. A reader's `Sync` succeeded too, and it kept the text (real).
- **Cause.** An answer sent a differing range from its start, and stopped at 128 KiB. A gift that brought nothing was taken for a difference that lasts.
- **Fix.** An answer says where it stopped, and only names long records. A look ends only on a whole gift. See [Long records](../long-records.md).
- **Tests.** `TestRecordsBehindLongOnesGetThroughAVisit` and `TestAnswersBringEachLongRecordOnce` fail without the fix. `redaction/after_purge_reaches_keepers` passes (real).
- **Cost.** A record of over 2 KiB takes a round trip more. A moderator that runs bd7c819 still has the bug, whatever its keepers run.
