# A leaver downloaded its whole backlog for a confirmed answer

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A phone answered a preview, and left. It fetched the backlog of 24 MB, and never left if that did not fit or was trimmed (real, 7 of 7 runs).
- **Cause.** A leaver waited for an empty outbox, and the confirmed answer could leave it only through the log.
- **Fix.** It waits only for unconfirmed messages, and for confirmed ones that the keepers are known to have lost.
- **Tests.** `TestALeaverNeedsNoBacklogForItsConfirmedAnswer` and `TestALeaverWhosePreviewHasExpiredLeaves` fail without the fix, and `TestALeaverHandsOnAConfirmedAnswerThatTheKeepersHaveLost` guards the exception. The case is `leaving/leaver_with_confirmed_answer_needs_no_backlog`.
- **Cost.** None.
