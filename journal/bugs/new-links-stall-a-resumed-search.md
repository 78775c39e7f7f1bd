# A search gained 0.3 s in each wake of 3 s

- **Found by** `skein-lab fuzz --brief`, seed 9109, after a change of timing.
- **How it showed** (simulated). A report took 20 minutes, and sometimes over 40.
- **Cause.** In each wake, a search first waited for all neighbours' answers, and new links kept coming.
- **Fix.** A search from an earlier wake goes on once a keeper has answered.
- **Test.** Seen to fail before: `TestAResumedSearchWaitsOnlyForAKeeper`.
- **Cost.** It may spread although a new neighbour holds the ID.
