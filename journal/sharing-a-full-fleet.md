# Who gets what of a fleet that is full?

All figures are simulated. Unless stated, each is one run of seed 1 that was cut short and not left to settle. Other changes landed between the rows, so differences under about a fifth mean little.

## The problem

At three times the peak rate the largest channel's log grows by 210 KB a second. Its 21 keepers can send that to about 650 followers if they send nothing else, and 900 phones are awake. With three keepers the same is true at the usual rate.
So keepers, helpers and the mesh must share the work. [The fleet collapsed](bugs/the-packer-starves-its-mirrors.md) in the first case, and [the hand-over after a catch-up was slow](bugs/late-stream-after-a-catch-up.md) in both.

A build with probes printed each node's state five times a second, and each late delivery. A script then sorted those by what the phone was reading from, and by how long ago it had caught up.

| Model | What it has | Late means |
| --- | --- | --- |
| Triple | `peak-asleep-triple.toml` for 45 s, with the burst from 15 to 44 s | Over 800 ms |
| Three | `peak-asleep-three.toml` for 50 s, counting 5 to 40 s | Over 450 ms |

A p99 meets its target if under 1% of the deliveries are late.

## What each step gained

| Triple, in turn | Late | p99, ms |
| --- | --- | --- |
| A quarter of the budget for seeds, mirrors that leave a slow seat, and live streams first | 2.6% | 1,274 |
| The same bound on relaying, and followers priced by their bundles | 2.6% | 1,389 |
| Shedding after 0.3 s with grace, and the last slice from a mirror if there is room | 3.3% | 1,720 |
| Links 3 s before the backlog ends | 1.5% | 981 |
| Long turns for followers that are behind, and shedding down to 90%. A change that had each phone ask all mirrors for slices came in here. | 1.6% | 1,278 |
| A lack of room lasts for 3 s | 1.6% | 1,159 |
| Places for backlogs by what followers leave, and neighbours fill the last gap | 1.6% | 975 |
| No seat in the guide, and a read within 2 s of the end is short | 1.4% | 889 |
| That change to slices undone, and neither the short read nor the last slice from a mirror | 1.1% | 831 |
| Those two again, and 30% of the budget for the mesh's stream | 0.75% | 739 |
| Phones behind symmetric NATs take the keepers' last places | 0.57% | 680 |

The second and third rows gain nothing by themselves. They keep the followers at the keepers when the burst begins, without which early links are harmful (see below).

| Three | Late | p99 of the run, ms |
| --- | --- | --- |
| Before | 5.8% | |
| Seeds, mirrors and live streams, as above | 5.3% | 735 |
| Links as soon as the guide says that there is no room | 0.36% | 402 |
| Links 3 s before the backlog ends | 0.60% | 460 |

The second form was kept, since a long backlog would otherwise hold links, and park the stream, for minutes. Over 130 s the p99 was 979 ms before, and 423 with all but the last two rows of the first table.

## What failed

- **Early links alone made the tripled peak collapse again,** with a p99 of 11 s, or 3.4 s with the bound on relaying. Keepers priced followers too high, and sent a third of them into a mesh of twenty just as every waking phone linked too.
  A mesh that grows tenfold in five seconds asks the seats for 3 MB a second of repairs each. The mesh is a good source once it stands, and a poor place to send a crowd.
- **A phone that linked early took its parked stream for a jam,** and then read the feed at intervals. That showed only in runs of over 80 s, when backlogs are long enough. It cost 165 ms of the p99 in Three.
- **A mirror cannot tell its lag from its stream.** A slow stream still ends each chunk with "that is all". So the seats name the tops of their logs.
- **Strict precedence starved readers on a thin uplink.** The first form gave backlogs one turn in 160 cells, and nothing went before a mirror. A drawn seed with keepers of 50 kbit/s left a phone with nothing for 95 s.
  A share counted in cells and a limit on waiting did not cure that seed either. One short read's turn takes over ten seconds there.
- **Turns of at most half a second** cured that seed, and were undone. At keepers of 20 kbit/s a brief wake then got one bundle or none, and seed 56000248 with `--brief` did not catch up in 40 minutes.
  The first seed, 7710095 with `--mirrors`, passes on later builds without that bound, probably by chance. Keepers that thin still keep a crowd waiting for 20 to 40 s for its first bytes.
- **More of the budget for seeds.** With 40%, Triple had 0.96% late in place of 1.1%, but its p50 rose from 239 to 274 ms. With 30%, Three had seconds in which every phone was late. It stayed at 25%.
  The bound does a crowd that is all awake no harm: 2,000 phones with three keepers of 100 Mbit/s had a p99 of 513 ms with it, and 598 without.
- **The last slice from a mirror for everybody,** whether or not there is room, gave 4.2% late in place of 3.3%. That run also had more grace and the longer short read.

Mirrors still copy their history before they serve, now evenly from two seats. An earlier trial that began them with 256 KB sent the sleepers to the seats, and was worse. While they copy, the fleet now says that it has no room.

## Results

These runs had their full length, settled, and kept every promise. Each is one run. Where a row names a seed, that is the seed after the changes, and the figure before is of seed 1. The runs after were on a build that also had the other changes of that day up to its start.

| | Before | After | Target |
| --- | --- | --- | --- |
| `peak-asleep-triple.toml`, seed 7701: p99 wait, ms | 37,224 | 672 | 800 |
| Its wasted share | 0.082 | **0.118** | 0.05 |
| `peak-asleep-three.toml`, seed 7702: p99 wait, ms | 901 | 415 | 450 |
| Its wasted share, which has no target | 0.095 | 0.137 | |
| `peak-asleep.toml`, seed 7703: p99 wait, ms | 227 | 236 | 300 |
| Its worst second, ms | 475, and 721 and 1,606 on other seeds | **983** | 700 |
| Its line share, p50 and p10 | 0.50 and 0.37 | **0.48 and 0.36** | 0.6 and 0.45 |
| Its wasted share | 0.033 | **0.040** | 0.03 |
| `small-triple-collapse.toml`: p99 wait, s | 43 | **19** | |

All other targets of the three scenarios were met. Shorter runs on further fresh seeds, which did not settle, gave 715 and 717 ms in Triple, and 384 ms in 100 s of `peak-asleep-three.toml`.
Three such runs of `peak-asleep.toml`, with the packer's death moved to 25 s, had worst seconds of 467, 639 and 721 ms, each in the stream's first two seconds. A form of the tripled peak with 450 phones went from 12,321 to 889 ms.

## What stands in the way

**The worst second of `peak-asleep.toml`.** A second has about 2,000 deliveries to phones that no fault hits, so three late phones set its p99. On seed 7703 the worst is the stream's first second.
Three phones had stayed in the mesh of the quiet channel without following, and had three or four neighbours when the stream began. On seed 3, cut to 50 s, the packer's return went from 1,376 to between 820 and 885 ms.
What is left there is 13 such phones, while the carrier changes. Members of the mesh would have to follow beside their links whenever the fleet has room, as the core does. That was not tried.

**Wasted bytes.** A phone that links early gets about 3 s of the stream from the mesh and from its last slice. It could end that slice at the lowest bundle that it has parked, which was not tried. The share was over its target before, too.

**The line share** was under its target before. A guide that names no seat gives backlogs two keepers fewer, which may be why it is 0.02 lower. The two runs had different seeds, so that is not established.

**Seats that are too thin for their mirrors.** In `small-triple-collapse.toml` the 18 mirrors and two siblings need 4.6 MB a second. While the mesh grows, its repairs take up to half of each seat's budget, and the three seats together sent 2.2 to 4.7.
The mirrors fell behind at every seat, and all stopped serving for about 5 s. The p50 was back under 0.5 s within 12 s, but some phones stayed behind until the burst ended.
Seats that turned down repairs while their sessions were short did not prevent it. Mirrors would have to feed each other, which is a new design. `TestMirrorsGoOnServingBesideThreeSeatsThatCannotFeedThemAll` shows it, as an expected failure.
That scenario's uplinks carry the tripled stream 24 times, where 1 Gbit/s carries it 600 times.
