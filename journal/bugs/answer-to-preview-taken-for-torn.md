# A power loss took a saved answer to a preview

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A phone previewed a message or asked for its unread counts, sent a message while it caught up, and lost power. After the start the message was gone, the node blamed its disk, and it refused further sends (real, 5 of 5 runs).
- **Cause.** A commit that bypasses the journal leaves the outbox's mark unsynced. The scan took an entry past the mark for a torn write if the log lacked one of its cites. An answer to a preview rightly has such cites.
- **Fix.** An entry is torn only if the log ends before the position that was stored with it, which shows that its commit never ended. Even then it stays if all its cites have survived. Syncing the mark would have worked too, at a second sync for each such send.
- **Tests.** `TestSavedMessageOutlastsAPowerLossThoughTheLogLacksItsCite` and `TestAnswersToPreviewsAgainstTwin` fail without the fix. The latter is the crash model with such messages, and cuts the power after every commit. The case is `disk_damage/answer_to_preview_outlasts_power_loss`.
- **Cost.** None. The format is the same, so an entry that 0fe3b940 left past its mark is kept too.
