# A `Sync` that had been held up returned on old answers

- **Found by** the simulator's judge, with seed 60582 at 644541e.
- **How it showed.** `Sync` returned without a branch that a neighbour had held since before the call (simulated).
- **Cause.** Its round had ended before that neighbour linked. A disk fault then held the call up, and it returned the moment that the fault ended. A missing message could do so for hours.
- **Fix.** If the round of a call ends while the member is not up to date, another runs once it is.
- **What failed.** The first form waited for the latest call's round to end. Calls that overlapped kept moving that, and all failed for good. A model acting as tester found it (real).
- **Tests.** `TestASyncThatWasHeldUpAfterItsRoundComparesAgain`, `TestOverlappingSyncsEndAfterOneWasHeldUp`; case `sync/overlapping_calls_end`.
- **Cost.** Such a call takes one more round.
