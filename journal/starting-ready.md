# Starting a stream with a crew and links that were found before

It follows [cold-start](cold-start.md). All figures are simulated. A score is the median, the 90th percentile and the geometric mean of the stretch over
drawn worlds. Differences in the mean under 0.1 are noise.

## The cause

The slowest worlds were slow in their first seconds, while they elected a carrier and built links under load. Oracles on 38 worlds, at ee477e0:

| Given for free | Score |
| --- | --- |
| Nothing | 1.45 / 10.6 / 1.83 |
| The true uplink rate | 1.46 / 4.9 / 1.76 |
| A crew named beforehand | 1.32 / 2.8 / 1.45 |
| Standing links | 1.29 / 3.1 / 1.39 |
| **Both** | **1.05 / 2.6 / 1.19** |
| A carrier with 100 Mbit/s | 1.23 / 2.8 / 1.37 |

Standing links take an idle phone from 200 to 7,663 bit/s, for a target of 350. A named crew that sends nothing is free. So the roster now outlasts silence, and
links are found in a rehearsal and left dormant. That costs about 110 kB for each channel joined, and an idle phone sends 248 bit/s.

## Results

These include [fewer pieces](as-many-pieces-as-needed.md) and [the economies](cost-of-a-light-stream.md). Nothing was tuned on the seeds from 7000 before this run.

| | ee477e0 | Now | Without the economies |
| --- | --- | --- | --- |
| `sudden.toml`, p99 in ms | 1,806 | 507 | |
| 60 groups from 5000 | 1.07 / 2.61 / 1.29 | 0.93 / 1.95 / 0.95 | |
| 60 groups from 7000 | 1.05 / 3.56 / 1.36 | 0.95 / 1.93 / 1.00 | |
| 38 worlds from 5000 | 1.45 / 10.6 / 1.83 | 1.26 / 3.03 / 1.55 | 1.16 / 2.88 / 1.42 |
| 38 worlds from 7000 | 1.31 / 3.88 / 1.66 | 1.56 / 3.56 / 1.58 | |

On the fresh seeds four worlds had no finite p99 before, and all have one now. But their median world is slower, and the bars of 1.0 and 1.8 are missed, except for the groups' median.

Group 7050 had gone from 1.8 to 27. Its one author mixes messages that a carrier takes with longer ones, and each long one waited for the carrier's answer
to the one before. Long messages no longer make a channel busy, and its p99 is 1.3 s.

## What each rule is worth

The geometric mean of the p99 over a set of starts, in ms, against 1,596.

| Change | | Verdict |
| --- | --- | --- |
| At rest, messages go through the carrier | 2,923 | Lost. Only channels of 1,500 do it, where flooding made the start of `rush` 516-774 against 500. |
| Dormant links remember their orders | 1,771 | Lost |
| Pieces of 928 bytes | 1,664 | Lost |
| The publisher does not wait to be fed itself | 1,650 | Rule deleted |
| No offers beside pushes | 1,620 | Rule deleted |
| No pushes of striped bundles | 1,591 | Rule deleted |
| Busy from 25 messages a second, not 40 | 1,460 | Kept |

A frame to rouse the channel was not needed, since the traffic does it. Parents' depth went too: at 10,000 members the p99 was 369 ms without it and 365 with.
The rule that relays do not retire in a heavy stream stays, since sends were refused without it.

## What lost in the trials

| Tried | Result |
| --- | --- |
| The carrier holds a heavy stream until its neighbours are fed | Bounds a start with fresh links. Worse with stale ones, and 1.37 against 1.23 in groups. |
| Whoever completes a bundle late supplies its children | Nothing |
| Rehearsing at every restart | `night` went from 930 to 2,146 bit/s |
| Flood whole bundles, with no stripes | Mean 3.22 against 1.19, and 9 worlds refuse sends |
| Offer and pull, with no stripes | Mean 4.80 |
| Full links up to 42 members, or a shorter gap on slow networks | Nothing |
| More parity in place of a second seed | Worse on `large.toml` |

## What is left

- In the trials, a start after the whole crew had left was as slow as before. One after a third of the members had restarted scored 1.71 against 1.47.
- The carrier's uplink is the next limit. Seeding each piece once, with acks, and letting the first relays make the parity was not built.
- `large.toml` got worse. Its p99 was 1.3-2.7 s. It is now 1-2 s on two seeds of six, 5-6 s on two, and on two over 1% of the sends are refused.
