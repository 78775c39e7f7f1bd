# A summary missed a message that was given up and had then turned up

**Found by** a tester, which was a model, on real nodes, after the change to [checked counts](../checked-counts.md). The last release has the fault too.

**How it showed.** Bob gave up a missing mention, and slept. Its author returned, and it was kept. His summary counted nothing, and his next `Sync` brought the mention.

**The cause.** The message lies under one that his log has, so no walk from the keeper's heads finds it. The member asked separately only about the gaps that a skip had spared.

**The fix.** It asks about every gap that it fetches along with the news, by the same rule as the fetching.

**The test.** `TestASummaryListsAMissingMessageThatHasTurnedUp`, and `cases/previews/summary_lists_mention_that_was_missing.py`.

**The cost.** A second round trip for each summary while the member has such a gap.
