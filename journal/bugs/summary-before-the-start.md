# A newcomer from now was told that the whole history is new

**Found by** a tester, which was a model, on real nodes, after the change to [checked counts](../checked-counts.md). The last release has the fault too.

**How it showed.** An app joined from now, and at once asked for its summaries. They counted all 80 earlier messages, with three mentions, none of which its log ever got.

**The cause.** The member described its log before it had learnt where that starts.

**The fix.** The summary waits for the start, and also while a damaged log is being cut back. If the channel sleeps before it has a start, the summary fails with `ErrBusy`.

**The test.** `TestASummaryWaitsForTheStartOfAMemberFromNow`, and `cases/previews/summary_of_newcomer_from_now_counts_no_history.py`.

**The cost.** That first summary comes a round trip or two later.
