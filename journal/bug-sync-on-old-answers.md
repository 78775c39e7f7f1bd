# A `Sync` that had been held up returned on old answers

- **Found by** the simulator's judge, with seed 60582 at 644541e.
- **How it showed.** `Sync` returned without a branch that a neighbour had held since before the call (simulated).
- **Cause.** Its round had ended before that neighbour linked. A disk fault then held the call up, and it returned the moment that the fault ended. A missing message could do so for hours.
- **Fix.** If the round of a call ends while the member is not up to date, another runs once it is.
- **Test.** `TestASyncThatWasHeldUpAfterItsRoundComparesAgain`.
- **Cost.** Such a call takes one more round.
