# A remnant that cannot be read stalls a neighbour, with no report (open)

- **Found by** a model reading the code. It was shown only in the simulator.
- **How it shows.** After damage, a member's remnant has the only copy of most of the history, and its reads begin to fail. A neighbour that returns gives up the damaged message. 30 minutes later it has read none of the 40 that follow, and calls nothing missing. The holder's `Status.DiskError` is nil.
  If the remnant reads, the neighbour gets all 40.
- **Cause,** from the code. `Serves` is true after a failed read, so that no search takes that for a missing message. For a log, the fault is noted, and the file is written off after five minutes. `readRemnant` notes nothing, so the claim stands for good, and a search with a neighbour's claim neither ends nor counts as hindered.
- **State.** No fix has been tried. Passing the remnant's errors to `noteRead` is the first thing to try.
- **Test.** `TestRemnantThatNeverReadsIsInTheEndReported`, which is expected to fail.
