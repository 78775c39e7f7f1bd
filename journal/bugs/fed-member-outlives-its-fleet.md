# A member that was being fed never turned to its neighbours once its fleet was dropped

**What happened.** In an owned channel, the moderation records took away the fleet's right to the channel, so a member dropped its keepers. It was behind at that moment, and was reading
the feed in place of asking its neighbours. It then stayed in the mesh with seven links and a parked message for ten minutes, and never got the rest (simulated).

**Cause.** Only the review of a member's visit ends the state of being fed, and a member with no fleet has no visit to review.

**Fix.** Dropping the fleet ends that state, and the patience of a strained member too (`stopFeeding` in `engine/feeding.go`).

**Test.** `TestAMemberThatIsFedWhenItsFleetIsBannedGetsTheRestFromNeighbours` fails without the fix. Seed 110 of `fuzz --helpers --owned` found the bug, but meets it only by timing.
