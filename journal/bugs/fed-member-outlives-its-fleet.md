# A member that was being fed never turned to its neighbours once its fleet was dropped

**What happened.** In an owned channel, the record that had let a moderator attach the fleet became void, so every member dropped its keepers. One member was behind at that moment, and was reading
the feed in place of asking its neighbours. It stayed in the mesh with seven links and a parked message for ten minutes, and never got the rest (simulated).

**Cause.** Only the review of a member's visit ends the state of being fed, and a member with no fleet has no visit to review.

**Fix.** Dropping the fleet ends that state, and the patience of a strained member too (`stopFeeding` in `engine/feeding.go`).

**Test.** Seed 110 of `TestDrawnOwnedSeedsInWhichPhonesServeEachOther` failed, and passes with the fix. The first 50 seeds of `fuzz --helpers --owned` found it, because their keepers are slow enough for a member to stay fed.
