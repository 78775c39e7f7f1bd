# A newcomer gives up history just as its neighbour logs it (open)

- **Found by** seed 91013370 with `--owned`, at 62545ba5.
- **How it shows** (simulated). An author vanishes for good. Its only reader has five of its messages parked behind a gap, gives that up, and logs them at 46.008 s.
  A newcomer that trims after 2 s gives up a higher gap at 46.127 s, and goes without the five. It reports the gap.
- **Cause,** from the trace alone. The newcomer never saw an ID of the five: only the lost bundle cites them. What it gives up covers them, and no comparison of logs falls in those 119 ms.
- **Not tried.** A comparison with each neighbour after a search has ended would narrow the window, but not close it.
- **Test.** `TestSeedInWhichAGapIsGivenUpAsANeighbourGetsItsAncestors`, expected to fail.
