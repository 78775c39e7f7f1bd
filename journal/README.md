# Journal

One file for each design decision: the problem, what was tried, the numbers, and the wrong guesses. The figures
are those of the commits named. [docs/performance.md](../docs/performance.md) has today's.

To see why Skein has its shape, read [last-k-or-all-heads.md](last-k-or-all-heads.md), [baseline.md](baseline.md),
[carriers.md](carriers.md), [stripes.md](stripes.md) and [gossipsub-comparison.md](gossipsub-comparison.md).
