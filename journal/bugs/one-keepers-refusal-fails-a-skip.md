# One keeper's refusal failed a skip

**Found by** a tester, which was a model, in the code. It saw the error once on real nodes, after damaging two keepers' logs.

**How it showed.** `SkipToNow` failed at once with `ErrNoKeepers`, although another keeper could have answered.

**The cause.** Only one keeper is asked to split its log, and its lasting refusal was returned as the fleet's.

**The fix.** The query turns to another keeper, and fails only at the second refusal.

**The test.** `TestASkipFailsOnlyIfTwoKeepersRefuseIt`.

**The cost.** None.
