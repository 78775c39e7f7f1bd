# An early sweep misses a holder that comes later

**This bug is open.** `TestAFarHolderThatComesDuringTheWaitIsFound` shows it, as an expected failure. All figures are simulated.

**Cause.** A brief waker sweeps from the second third of its wait, stores the first success, and sweeps no more. A holder that joins afterwards must be found by the ordinary search, which does not cross seven links in a stay of 0.9 s.
The stored sweep then ends the search. In one run the holder had been connected for 11 stays.

**A fix that is not applied yet.** [The patch](../patches/sweep-after-the-wait.patch) sweeps only once the wait is served.

| Stays of 0.9 s at 20% loss, 20 runs each | Wrong now | With the patch |
| --- | --- | --- |
| A neighbour has given the ID up, and the holder comes in stay 4 or 5 | 6 and 12 | 0 and 0 |
| A neighbour has trimmed the ID, and the holder comes in stay 10, 13 or 16 | 1, 6 and 7 | 0, 0 and 0 |

With the patch, one run of four missed a holder that came only for the search's last stay. With stays of 1.4 s, no run was wrong either way.

Two things stand in its way. `TestASweepCountsInLaterStays` demands the early sweep, and must be replaced. And the early sweep was part of the change that gave [seed 50084 its margin](../margins-for-brief-wakers.md), so that seed needs measuring at many timings.
