# An early sweep missed a holder that came later

All figures are simulated.

**Cause.** A brief waker swept from the second third of its wait, stored the first success, and swept no more. A holder that joined afterwards had to be found by the ordinary search, which does not cross seven links in a stay of 0.9 s.
The stored sweep then ended the search. In one run the holder had been connected for 11 stays.

**Fix.** A member sweeps only once its wait is served, and a sweep counts only in its own stay. So a report covers everybody who was connected half a second into the stay that made it.

| Stays of 0.9 s at 20% loss | Early and stored | After the wait, and [stored](../patches/sweep-after-the-wait.patch) | **After the wait, for one stay** |
| --- | --- | --- | --- |
| Wrong runs of 20, if a neighbour has given the ID up and the holder comes in stay 4 | 6 | 0 | 0 |
| Wrong runs of 180, if the holder comes in the stay that would have ended the search | Not run in this form | 21 | 0 |
| Mean stays of a search with no holder, in six settings | Not run | 8 to 22 | 8 to 22 |
| Last delivery of seed 50084 at 12 timings, s | 513 to 1,486 | 584 to 1,423 | 584 to 1,474 |

We had feared for [that seed's margin](../margins-for-brief-wakers.md), since the stored sweep was part of the change that gave it one. It makes no difference that shows.
Three of those 36 runs failed on [another bug](short-waits-for-receipts-are-lost.md).

**Cost.** Each stay at the end of a search needs a whole sweep. While some connected member answers none, only a stay of about 4 s ends the search.

**Tests.** `TestAFarHolderThatComesDuringTheWaitIsFound` failed in 56 of 80 runs without the fix. `TestASweepCountsInLaterStays` demanded the old rule.
`TestASearchEndsInTheFirstStayAfterItsWaitThatASweepCrosses` replaces it, with the same bounds of 18 to 22 stays.
