# `Sync` succeeded without what a neighbour had named

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** `Sync` waited for a neighbour's backlog. That neighbour went to sleep, and `Sync` succeeded with 189 of 200 messages lacking and nothing reported (real).
- **Cause.** Named heads were kept with the question, and that went with its link or its round.
- **Fix.** They are kept, searched for and reported like any gap, and no round ends without them. At 1,024 the member asks no further neighbour, so none is ever dropped. Only a start from now forgets them, since they may be history.
  The member does not name them to others: one sleeper would then stop `Sync` everywhere.
  A neighbour that is heard but has not answered now gets 10 s and not 3, since its answer may be queued.
- **Tests.** `TestANamedHeadOutlastsItsLinkAndItsRound`, `TestHeadsOfNeighboursThatComeAndGoAreBounded`, `TestANeighbourThatIsHeardGetsLongerToAnswer`, `TestSyncWaitsForAHeadWhoseHolderHasGone`, `TestSyncEndsOnceAHeadWhoseHolderHasGoneIsGivenUp`; case `sync/covers_every_head_that_was_named`.
- **Cost.** If the only holder of a named message goes, `Sync` fails at that member until the holder returns, the app calls `GiveUp`, or the node restarts.
- **Still so.** Nobody can vouch for a neighbour that is silent throughout.
