# Old previewed heads blocked readers, and piled up until the member could not send

- **Found by** models acting as testers, at 0fe3b940.
- **How it showed.** A member asked once for its unread counts, and wrote weeks later. Its message cited a head that everybody had trimmed, and readers waited for that until they gave up (real, 7 of 7 runs). After about 100 such summaries every send got `ErrBusy`, also after a `Sync` (real, 3 of 3).
- **Cause.** A stored head was dropped only if the log had it, or a keeper still had it in its log. Nothing dropped one that was skipped, given up or trimmed.
- **Fix.** A head gives way to later heads: those of a further page, if the keeper has had or may have trimmed it, and those of a later look, if it lies in what the member has given up. Heads that were given up can be folded, so their number never refuses a send. That also ends an endless loop in `Composer.Deps`, which one tester had found by reading, and another then showed with `rejoining/longest_message_is_sent_after_rejoin_from_now`. [The design](../own-messages-ahead-of-the-log.md) has the options.
- **A bug in the fix.** A further tester showed that a low, new head could pass for a forgotten one at a keeper that was cut off, so that an answer preceded its question. `TestOnlyAnOldPreviewedHeadPassesForForgotten` and `order/answer_follows_low_preview_beside_cut_off_keeper` show that.
- **Tests.** `TestAMessageAfterASyncCitesNoPreviewedHeadThatWasTrimmed`, `TestSummariesOfTrimmedHeadsDoNotPileUp` and `TestASyncMendsAFolderWithHundredsOfStaleHeads` fail without the fix. `TestAPreviewedHeadThatTheKeepersHaveLostIsStillCited` and `TestPreviewedHeadsAreFoldedOnceTheyAreGivenUp` guard its edges. The cases are `gaps/old_summary_blocks_no_reader` and `retention/sends_go_on_after_summaries_of_trimmed_heads`.
- **Cost.** One write of the settings at the end of such a look. Beside keepers of 0fe3b940, trimmed heads still pile up until the next `Sync`.
