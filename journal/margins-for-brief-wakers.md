# Why did pinned seeds of brief wakers pass only by luck?

Several pinned seeds of `skein-lab fuzz --brief` failed whenever a change to the protocol drew them anew. Seed 50084 did so at about one timing in eight.
We ran each pinned seed at four timings, and traced the slowest runs. To draw a run anew, we changed each node's random seed and added a few microseconds to the time for which a call waits for others.
All figures are simulated. Each is the time of the last delivery, and a run has about 2,400 s.

## Results

| Seed | Before, s | After, s |
| --- | --- | --- |
| 50084 | 550 to 2,216 at 13 timings. With the first [sweeps](bugs/brief-wakers-miss-a-far-holder.md), 2 of 9 failed. | 525 to 1,533 at 35 timings |
| 91740029, in tunnels | 324 to 1,454, and one failure | 324 to 900 at 17 |
| 91740246, in tunnels | 438 to 1,565 | 318 to 725 at 8 |
| 94030161, in tunnels | 217 to 1,908 | 132 to 193 at 11 |
| 72000177, in tunnels | 2 of 4 failed | 937 to 1,991 at 13 |
| 72000228, in tunnels | 4 of 4 failed | 946 to 2,398 at 15 |

The runs in the last column are from successive builds, each with the changes that concern its seed.

## What wasted the wakes

| Cause | Change |
| --- | --- |
| [A holder that stayed awake never lent](bugs/awake-holder-never-lends.md) | Keepers ask it to look |
| [With silent keepers no search began](bugs/search-never-begins-without-keepers.md) | They count as denying |
| [A denial needed three round trips in one wake](bugs/leftover-gap-is-never-denied.md) | Ask along with the first look |
| A phone whose invite named no fleet learnt of it only after a question and an answer on a link. In a tunnel that took it up to 1,300 s. | A neighbour that asks a second time names the keepers. Naming them at once gave 318 to 616 s, but would add their addresses to every new link. |
| Searches ran one after another, and each took 450 to 1,300 s | See below |

## A search in fewer wakes

Only the member that has a message parked knows of the gap under it. The others learn of that gap once the first has given it up, and then search in their turn. Seed 50084 has two to four such waves.
Each row adds to the one above it. Other changes to the protocol came between the rows, and the counts are small, so only large differences mean anything.

| Seed 50084 | Timings | Failed | Worst pass, s |
| --- | --- | --- | --- |
| The first sweeps | 9 | 2 | 1,401 |
| A wake counts 6 s and not 1.5 s after a neighbour's give-up, and the neighbour's cut is fetched beforehand | 12 | 0 | 2,217 |
| A finished sweep ends the search | 12 | 0 | 2,013 |
| The cut's first page is asked for every 150 ms, and not every 1.3 s | 15 | 0 | 1,797 |
| A sweep waits 0.5 s for the links. Without that, a second reader's test gave a held ID up in 99 of 100 runs. | 12 | 1 | 2,086 |
| Searches begin with silent keepers | 15 | 1 | 1,953 |
| A sweep runs in each stay, asks no later links, and its success is stored. A resumed search spreads at the first answer. | 27 | 0 | 1,450 |

The last row mattered because a sweep finished in only 60 of 339 stays: members came and went while it ran. Leaving out the links that came up later raised that to 134 of 339.

A wake also counts 6 s beside a keeper, which stays in the search for at least 20 s after it. Seeds 72000177 and 72000228 have passed since that and the quicker cut, which we did not try apart.
On about 160 fresh seeds it changed nothing that shows: the median was 120 s with it and 119 s without, and neither had a failure. Apps got 122 messages marked `Late` with it, and 167 without.
**It has a cost.** A sleeping holder gets about 5 of the searcher's wakes to turn up, where it had 18. No search is shorter than 27 s, which is all that a searcher who stays awake allows.
A stored sweep has a cost too: it covers the members that were connected in its own stay, which need not be the last. That [gave held messages up](bugs/early-sweep-misses-a-late-holder.md), so sweeps are no longer stored.

## Tried, and not kept

| Option | Result |
| --- | --- |
| A link that ends counts as answered in a sweep | Nearly every sweep finishes. But so does one that the far end's sleep has cut short, which is no proof. |
| A new sweep every 300 ms | 77 of 320 stays, against 60 of 339 |
| In a tunnel: repeat hellos more rarely, wait 3 s after `NoTicket`, hold back deposits, or dial a member again at a new address | No gain on seeds 93300137 and 91019992, at six timings each |

## The jam of 30

`TestAJamEndsWithItsLoadInAChannelWithKeepers` allows 70 s, and had come to 62 s. [Lapsed offers of help](bugs/lapsed-offers-hold-up-a-reader.md) made up 12 s of that. Two causes are left:

- Strained members leave the mesh, and the keepers summon them back for messages that they are still depositing. Their searches then take up to 1,000 of the network's 5,000 packets a second.
  If they ignore those summonses, the median falls from 50 to 40 s. We did not keep that, since a searcher could then report a held message missing.
- One phone read from a single helper at 15 KB/s for 15 s, while its keepers were idle. That is too fast to count as stalled.

## What is left

| Case | Seeds |
| --- | --- |
| The fleet has lost the channel, and all members are brief wakers in tunnels. The tunnel, the introducer's cookie and its roster take 1.3 s, and the link is up after 2 to 2.6 s. The wakes last 1.6 to 3.1 s. Attaching the fleet again would end the need to meet. | 93300137 always, and 91019992 at about one timing in three |
| At over 30% loss in a tunnel, a wake brings a few packets | 94000019 at about half of the timings. 72000176 and 72000228 have little margin. |

## Fresh seeds

We drew 590 seeds of all modes from 97000000, on the build that first forgot lapsed offers. One failed: in 97000320 of `--brief --tunnels`, [a report crossed a claim](bugs/report-crosses-claim.md) by 70 ms.

Seed 3200008 of `--previews --mirrors --keepers` failed at ccd6ab3d, and passes by timing since. A phone previewed a message while its skip was waiting for the keeper's answer, and never fetched it.
A skip takes its list of previewed IDs when it asks, so that list lacked the message. But so did the list of a second skip, which asked after the preview. We did not find out why.

We drew 1042 more from 98001000 and 98002000, with every change above. Three failed:

| Seed | What happened |
| --- | --- |
| 98002102 of `--brief --tunnels` | A report crossed a claim by 140 ms, after a search of the whole 30 s |
| 98002230 of `--brief --tunnels` | A phone in a tunnel, at 31% loss and a round trip of 364 ms, was still catching up when the run ended. It lacked 10 messages. |
| 98001309 of `--keepers --previews --mirrors` | A phone reported four messages as given up, and then got them with no mark. This is not traced. |

A later sweep drew 5,790 seeds from 104000000, on four successive builds. About 5,000 were spread evenly over the plain mode, `--keepers`, `--brief`, `--brief --tunnels`, `--previews` and `--mirrors`.
The others had `--attached`, `--mentions` or `--helpers`, or previews with another mode. Six failed:

| Build | Seeds | Failed | What happened |
| --- | --- | --- | --- |
| 7e6b65e6 | 1,060 | 104220066 and 104220306 of `--previews` | The check did not know yet of the backlog that the keepers began with. It does now. |
| cb7cbb12 | 1,030 | 104220492 of `--mirrors --mentions` | [Keepers whose clocks were set back dropped mentions](bugs/clock-set-back-drops-mentions.md). Fixed. |
| | | 104180088 of `--brief` | A start could not sync, and a retry failed until the torn log was cut. The manual allows that, and so does the check now. |
| ab9cb656 | 1,830 | 105200103 of `--brief --previews` | [A skip delivered parked messages out of order](bugs/skip-delivers-between-its-waivers.md). Fixed. |
| f0378705 | 1,870 | 107210067 of `--brief --tunnels` | A report of a missing message crossed the message, which a keeper had got 95 ms earlier |

At 7e6b65e6 seed 98001309 passes, with real and with mock ciphers. Seed 91019992 fails at 6 of 12 timings, and 93300137 still fails: after its first two minutes its two phones link in about ten wakes, each time in the wake's last second.
