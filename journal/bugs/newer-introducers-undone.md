# A newer list of introducers was undone in silence

- **Found by** two models acting as testers, at c127f9f.
- **How it showed.** A member that had missed two replacements, or was restored, accepted a new list, and went back to the older one at its first link (real).
- **Cause.** It numbered the edition from the last that it had seen.
- **Fix.** An edition is at least the wall clock's milliseconds, so the list that was set last wins. One frame can raise it to a day past the receiver's clock.
- **Not chosen:** keeping a change pending until a neighbour has it, and numbering it above whatever is met. A change made offline a week ago would then undo yesterday's.
- **A slip.** After a change under a clock a year ahead, the others held that list under a capped edition, and numbered theirs below its setter's. A new tester found that (`connectivity/change_of_introducers_outlasts_fast_clock`). A change now also goes above what the neighbours have named: `TestChangeOfIntroducersWinsOverOneMadeUnderAFastClock`.
- **Tests.** `TestLatestIntroducersWinThoughTheirSetterMissedEarlierOnes`; cases `connectivity/stale_change_of_introducers_wins_or_fails` and `connectivity/restored_nodes_new_introducers_win_or_fail`.
- **Cost.** Between two changes by members that have not heard of each other's, the clocks decide. Messages and their order still depend on no clock.
