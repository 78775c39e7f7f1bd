# How soon can a channel replace a crew that has died?

With the whole crew dead, the first new bundle took 1.4-1.8 s. An author waited out seven timeouts, and members refused a new roster until the old stream had been silent for 760 ms. All figures are simulated.

A stream of 75 messages a second does not pause by chance. So it now counts as stalled after 100 ms and three round trips, and an author whose third try is unanswered may stand then.

| Half of the members killed with the crew | Worst spared p99, ms |
| --- | --- |
| Before; 800 members, seeds 1 and 2 | 2,424, 5,373 |
| Stand at the stall, with ties broken by signature; 400 members, three seeds, a short warm-up | 6,946, 3,735, 1,376 |
| **Half as many stand, and the earliest roster wins**; 800 members, four seeds | 1,114, 1,638, 1,638, 1,638 |
| The same at 1,600 members, against 3,735 | 1,802 |
| The final code at 1,600 members, on fresh seed 77 | 1,703 |

The last three rows also have the quicker notice of dead relays, so they do not show this change alone. The first bundle came after 0.64 and 0.86 s in the two runs that we traced.

In the second row a later candidate with a greater signature overturned the first, and both published the whole backlog. So a roster now states how soon it was issued.

## False elections

We first took any neighbour's notice as proof that the member itself was not cut off. But one also comes just after a radio outage, before the next bundle. So now two neighbours must say that the stream has stalled there too.

| 26 members with outages, eight seeds | p99, ms |
| --- | --- |
| Any notice | 712, 720, 786, 886, 1,097, 1,114, 1,650, 4,038 |
| No quick elections | 571, 581, 620, 667, 696, 710, 833, 3,047 |
| Two neighbours | 575, 671, 679, 690, 708, 1,077, 1,687, 3,678 |
| **Two neighbours, and no [riding](late-branches.md) in so small a channel** | 581, 602, 643, 653, 677, 679, 698, 733 |

## Three faults found on the way

None was measured alone.

- A standby that covered stopped when a late bundle of the dead carrier came, since it took itself for stuck at a gap.
- The answers that a carrier had queued held its next bundle back, for up to two gaps.
- A bundle that the brake had filled was followed after a quarter of a gap, which made runs of tiny ones.

## Standing sooner gained nothing

In two of three runs of `peak-kill-half-carrier` no standby took over, and the first new bundle came after 0.83 and 0.94 s. We guessed that the authors' stagger was the delay, and made six times as many stand early.
The first bundle then came 22 ms sooner, with twelve candidates in place of three. The dead carrier's last bundle takes 370 ms through half-dead trees, and the stall is counted from its arrival.

By arithmetic, an election that took no time after 300 ms of silence would still leave about 1.2 s: 200 ms for the roster to spread, and 700 ms to publish and spread the backlog. So 750 ms needs a standby that lives.
