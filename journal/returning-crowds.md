# How does the carrier take the backlogs of a crowd that returns?

When four in ten of 400 members came back after 30 s, the others waited 5.6 s. A count of publications showed 116 authors publishing their backlogs alone in the first second.
Under 1,500 members a crew works only while the channel is busy, and a member that has been away no longer sees that it is.

All figures are simulated. Half of 300 members are away for 20 s, on seed 1. Each row adds to the one above.

| | Worst spared p99, ms | Packets a second | Catch-up, s |
| --- | --- | --- | --- |
| A returner takes the channel for busy | 1,572 | 1,067 | 6.1 |
| It hands over about one packet until it has credit, and no spare copies | 1,310 | 962 | 6.2 |
| Lost: a crowd of returners gets 70 kB/s, and half of the pool | 966 | 857 | 12.1 |

At 70 kB/s the catch-up missed its 10 s, and the wait crept up for as long as the backlog lasted. We took 130 kB/s, and did not repeat this run with it.

Unlike [taking turns](first-cures-for-failures.md), the cap does not apply to an author that returns alone. Most of the remaining packets are the returners' own catch-up.

## The rate follows the backlog

At 130 kB/s, the 90 kB of a tenth that had been offline tripled the stream for a second. The carrier's allowance then spaced its bundles 150 ms apart, and relays queued.
Now the crowd's part of the pool takes 3 s, at 25 to 130 kB/s. On `peak-offline-tenth`, seed 1, the spared p99 at the return fell from 737 to 426 ms, and the catch-up rose from 2.6 to 3.5 s.
We then raised the least rate to 40 kB/s, since a healed side's new messages come this way too.
