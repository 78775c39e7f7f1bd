# A cut-off keeper's empty page passed for no news

**Found by** a tester, which was a model, on real nodes.

**How it showed.** `After` gave an empty page on every call, 10 s after the other two keepers had kept two messages.

**The cause.** An empty page was taken on one keeper's word. Only a following call compared the keepers, and only by their greatest heights, which a message that was written offline does not change.

**The fix.** The page's keeper must have all the heads of one other keeper, under the same view. A kept message is on one of any two keepers, so it then has them all. If that does not hold within 3 s, the position is stale.

**The test.** `TestAnEmptyPageNeedsAKeeperThatHasAllThatAnotherHas`, and `cases/previews/preview_after_is_not_empty_beside_cut_off_keeper.py`. The first try failed that case with `no_keepers`, because the other two had moved to a new view.

**The cost.** An empty page needs two keepers, as every other page does. It takes a second round trip if their heads differ.
