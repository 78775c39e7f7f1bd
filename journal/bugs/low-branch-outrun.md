# After a partition, members with retention lost a branch that their neighbours held

- **Found by** a model acting as tester. It fails at c127f9f too.
- **How it showed.** One side wrote 15,000 messages and the other 250. After the heal, at a round trip of 200 ms, the first side lost about 100 of the 250, and reported a gap (real).
- **Cause.** Under its horizon a member does not compare logs, so it walked the branch from its head, one message a round trip. Meanwhile the holders passed their own gap, and trimmed the branch from its old end.
- **Fix.** Once four bundles there have proved new, the member has the heights under them listed, twice as many as it has got, up to 4,096 at a time. Trimmed or skipped history that comes with them is dropped unless something cites it. The same holds under a start from now.
- **Not built.** A request for a message's ancestors would waste nothing, but has the holder read each bundle to find the next.
- **Tests.** `TestLongBranchUnderTheWatermarkArrivesBeforeItsHoldersTrimIt`, `TestLongBranchUnderAStartArrivesQuicklyAndWithoutTheHistoryBesideIt`; case `catch_up/low_branch_outruns_trimming`.
- **Cost.** From a holder that keeps everything, the member may fetch in vain the history of up to three times the branch's heights.
