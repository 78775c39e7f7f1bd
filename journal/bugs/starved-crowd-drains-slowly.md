# A crowd that was starved with its keepers took minutes to drain

- **Found by** a model acting as tester, at bd7c819: `crowd_stays_jammed`.
- **How it showed** (real). Three minutes after the load, 15 to 32% of the deliveries were lacking.
- **Causes.** Members that were summoned or had no session stayed in the mesh, which took the keepers' CPU. All three keepers packed the same backlog.
  A late keeper sent a fixed rate of pages, which was too much or too little.
- **Fixes.** A member of a large channel that lags and is stuck leaves the mesh in any case. Keepers share a backlog by author, and send the fewer pages the later they are.
  [The design](../starved-crowd.md) has the figures.
- **Tests.** `TestACrowdThatWasStarvedWithItsKeepersMakesWayForThem`, `TestKeepersShareABacklogAmongThoseThatAreAlive` and `TestALateKeeperGivesBacklogsTheLessTheLaterItIs` fail without the fixes.
- **Cost.** Such a member has no links for up to a minute at a time, or 15 s if the keepers are gone. With 160 slow phones and dead keepers, the median wait rose from 12 to 28 s (simulated, one seed).
  In a backlog, a dead keeper's share waits about 3 s more. A message that has not reached its share's keeper may wait for a minute.
