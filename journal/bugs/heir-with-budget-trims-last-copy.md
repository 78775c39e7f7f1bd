# A leaver handed the last copy to a member with a disk budget

- **Found by** a model acting as tester, at 00d65edb (`cases/leaving/history_outlasts_successors_budget.py`).
- **How it showed** (real). The heir's budget trimmed a confirmed message, and a member that had been away never got it.
- **Cause.** [An heir names its limits](heir-trims-last-copy.md), but left out its node's budget.
- **Fix.** It names an equal share of the budget as a byte limit. My first version named all of it, so an heir with the leaver's budget and more channels passed (`leaving/history_outlasts_successors_shared_budget`, found by a model that tested it).
- **Test.** Seen to fail before: `TestSuccessorWithADiskBudgetReleasesNoLeaverWhileAMemberIsAway`.
- **Cost,** by the code. A leaver with no limit waits for absent members if all its neighbours have budgets.
- **My second version** used the equal share on both sides, so a leaver with empty channels took a tighter heir (`leaving/history_outlasts_leaver_in_many_channels`, found by another model). One number cannot stand for a share that varies: the heir's least is now compared with the leaver's most.
- **That third version** let no phone inherit from one with the same budget, so in a crowd no `Leave` ended (`leaving/ends_in_crowd_with_equal_budgets`). A leaver with a budget now asks for at most 8 MiB, or four times its log. That is a judgement, not a proof: such an heir can trim what the leaver would still have kept.
- **The rule that was wrong** in all four was to name one number for room that has two ends. A budget of 10 MB inherited from one of 1,000 (simulated).
  An heir now names its equal share and its whole budget, and neither may be less than the leaver's. The room for the log to grow is asked on top, and no longer in their place.
  `TestASuccessorHasNoSmallerBudgetOrShareThanItsLeaver` was seen to fail before.
- **Its cost.** Frame 200 and feature bit 4. While a member is away, a leaver waits if all its neighbours have its budget and more channels.
- **In a crowd** the same budget was at first enough, with room for the log to grow, since the wait might never end. An heir with a tenth of the leaver's share then passed, and could trim a last copy
  at 10 MB that the leaver would have kept up to 100 MB. Now the share must be no smaller there either. `TestASuccessorInACrowdWithTheSameBudgetAndMoreChannels` was seen to fail before.
  The cost, by the code: in a crowd where all have one budget, a leaver with few channels waits until it meets a member with as few.
- **What cannot be promised.** Beyond its equal share, a channel's room depends on how full the node's other channels will be, which nobody knows. An heir whose other channels fill up can trim what the leaver
  would have had spare room for. To rule that out, the heir's least would have to reach the leaver's most, which was the third version.
