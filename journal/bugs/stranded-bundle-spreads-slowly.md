# A channel stalled for seconds after its carrier's uplink had shrunk

All figures are simulated.

## How it showed

In `TestWeakUplinksRelayLessAndDelayNobody`, 12 of 50 uplinks fall to 0.4 Mbit/s just as a stream of 250 messages a second begins. From the fifth second on, the p99 wait must be under 600 ms.
It was over that on 12 of 150 seeds, and the test had been loosened to bound only the median of five seeds. In every slow seed that we traced, the carrier was one of the weak.
So we also ran a harder form, in which the carrier is always weak. That failed on 13 of 30 seeds, with up to 4.5 s.

A log of when each member delivered each bundle showed the same story each time. The carrier's own modem drops the seeds of its first half dozen bundles, about 25 kB. Its later messages cite those bundles, and so does
everybody who obtains one. The line could send them in half a second, but they took 4 to 8 s to get out, and then stalled the stream while all others fetched them.

## Causes and fixes

| | Cause | Fix |
| --- | --- | --- |
| 1 | The uplink's second cut counted the drops from before its first, and went to 13 kB/s on a line of 50. Members that had asked for a bundle in vain backed off, and nobody told them when it had come. | A cut soon after a sure one has a floor. A member offers a bundle to those whose requests for it lapsed in the last 8 s. These came with [the rules for short freezes](short-freezes-stop-stream.md). |
| 2 | Everybody went on asking the publisher for a bundle for 2 s after the first copy was out, since it was the only holder that they knew of. | A member that fetches a packed bundle from a thin publisher offers it to all its neighbours. |
| 3 | A carrier that knew it was too weak only fell silent. Its standbys did not take over, because they were waiting for its dropped bundles. It stayed in office for up to 7 s. | It names a successor at once. |
| 4 | The first estimate after the fall was 150 to 185 kB/s, just over the bound of 128 for a carrier. So the carrier published another bundle of 10 kB into the thin line. | The bound is 192 kB/s. |
| 5 | The new carrier kept the old one's bundles parked as a late branch, and its poll of the authors did not release them. Half of the members had delivered them, so their messages waited for the carrier's patience of 4 s. | A branch of up to 200 messages rides in the stream in a channel of any size. |
| 6 | One weak member took back a correct cut, as if the delay came from a longer route. It then sent two to four times what its line carried, for five seconds. | A cut is not taken back that way if the queue dropped packets at any time while it stood. |

## What each fix gains

These runs use the harder form, on seeds 400 to 441. The last column is the mean p99 of the whole run, which includes the first five seconds.

| Fixes | Seeds of 42 over the bound | Worst p99, ms | Whole run, ms |
| --- | --- | --- | --- |
| 1 | 6 | 2,637 | 2,381 |
| 1 and 2 | 7 | 2,988 | 2,341 |
| 1 and 3 | 4 | 2,169 | 1,870 |
| 1 and 4 | 5 | 2,637 | 2,216 |
| 1 and 5 | 4 | 2,136 | 2,238 |
| 1 to 5, on seeds 400 to 459 | 1 of 60 | 680 | 1,530 |

No single fix is enough, and fix 2 gains nothing by itself. On 90 other seeds, all of 1 to 5 failed twice, and without fix 2 they failed five times. Fix 6 mended seed 0 of the test, and we did not measure it further.
With all six, 2 of the test's first 100 seeds are over the bound, at 617 and 740 ms. We tuned on some of those seeds.

The test is strict again: each of its five seeds must meet the bound. `TestAnOutclassedCarrierNamesASuccessorAtOnce` and `TestANeighbourThatAskedInVainIsToldOnceWhenTheBundleComes` cover fixes 3 and 1. The other fixes have only the story.

## Tried in vain

- Offering every bundle that took over 0.6 s to fetch from its publisher, whatever its uplink, was no better: 3 of 21 seeds failed, against 1.
- A thin holder gives each of many askers most of a large bundle, and turns down their requests for the rest. Putting an asker's second request first gave 1 of 60, as without it. Also holding other askers off for longer gave 0 of 60, with the same mean. Neither is kept, since no gain shows.
- For cause 6 we first required the waits to be level before they count as a route's. That changed nothing, because the queue's own swings had inflated the estimate of jitter.

## What is left

If the successor is weak too, it can strand a bundle of 16 kB. On the worst seed of a variant without fix 2, that branch took 16 s to spread. On their worst seed, weak relays send 0.35 of what strong ones do, against 0.27 before.
