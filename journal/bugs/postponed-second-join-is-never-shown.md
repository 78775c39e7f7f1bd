# A second join that the keepers postponed was not shown again

A member that joins an owned channel by a second invite shows the keepers that join once in each wake. It took any answer for the end of that,
also "ask again" from an overloaded keeper. Its `Sync` then succeeded while no keeper had the join, so a revocation of the first invite could shut it out.

The member now repeats the call, and a look counts a keeper only once that has taken the join. A phone of the earlier release still waits for its next wake or link.

Test: `TestASyncHandsOverASecondJoinThoughTheKeepersPostponeIt`.
