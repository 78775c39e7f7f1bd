# How does one machine simulate 400,000 phones?

It follows [simulator-cost](simulator-cost.md). At a80de10 `kestrel.toml` took 73 minutes and 107 GiB, and the store's journal had since added to every member.
The aim was 100 GB and 30 minutes on 32 cores, for that and for `kestrel-asleep.toml`.

The figures are single runs on a shared machine at a load of 80 to 120, where the CPU time of one binary varied by a tenth or more.

## What we measured first

A profile of the end of a run had hidden that there are two peaks. One is in the warm-up, when all rehearse at once, and the other at the end, when the disks are
fullest. `--memprofile` now keeps the largest. At a fiftieth, `kestrel.toml` had 1,610 and 2,050 MB live, which makes 80 and 102 GB.

Go needs a quarter more than the live heap before there is any room for garbage, since links that close leave holes in its spans. With a limit of 2,400 MB
and 1,770 live, it collected without a pause. So garbage costs time only through memory, and both had to fall.

## What each change gained

Shares are of the heap profile named, and were not timed one by one. Traces and reports stayed byte for byte the same, but for the last two rows.

| Change | What it took before | After |
| --- | --- | --- |
| Tables keep only the rows of links that are up, once those are few | 22% of the end of `kestrel.toml`, for links that had gone | A quiet member keeps about 8 rows and not 50 |
| The roll and the outbox make their rows at first use | 9% of that, included above | 1% |
| A dormant link is a record of its own | 576 bytes, 6% | 256 bytes |
| A `Peer` is packed | 576 bytes | 512 |
| Two lists let go of closed links | 5.9 kB a phone | 0 |
| The simulated journal keeps each entry as its differences from the last | 11% | 9% |
| Disks share the lists of posts in records' heads, and bundles stay shared through a replay | 8% of the busy channel, in copies and in heads that the journal held | Under 1% of `kestrel.toml` |
| Only the first 20 unsynced overwrites of a header are kept | 1.6% | |
| Members of a large channel decrypt each payload once | 68% of the busy channel's garbage, and 10% of its CPU | |
| Handshakes use a stand-in for SHA-256 | 27% of the warm-up's garbage | Not measured by itself |
| A confirmation is checked against the keepers before the phones that are down | 8% of `kestrel-asleep.toml` at a fiftieth, on one core and growing with the square | Gone from the profile |
| Small files are written from their data, with no copy | 26% of the warm-up's garbage, and four copies of the settings | One copy |
| [Kept channels do not rehearse](cost-of-joining.md) | Three quarters of a quiet kept channel's CPU | |

The first batch, which is the tables, the `Peer`, the journal, the hash and the small files, took `kestrel.toml` at 1,500 from 359 to 290 MB live and from 88 to 83 CPU s.

Comparing traces found a bug. One seed of 48 differed, because the roll had written through a pointer into a table that had grown meanwhile.

The closed links were found by walking each phone with `reflect`, through the spare room of its slices too. A heap profile cannot show who holds a thing.

## What was not built

| Idea | Why not |
| --- | --- |
| Renumber the slots of links, so that tables stay dense | Walks and routes on the wire name slots |
| Tables of pointers | They had lost before: a cache miss for each packet |
| Compress journals with `flate`, or indexes by runs of equal steps | About 2% of the heap each, by estimate |
| Keep simulated disks in a real file | A fifth of the heap at most, and the run would depend on the machine's disk |

What is left is flat. No site has 9% of the heap, and no function 4% of the time.

## The first try at full size

`kestrel-asleep.toml` at b25df855, on seed 70913, with a limit of 90 GB: the warm-up took 15,200 CPU s, and had 60 GB live at most. A fortieth of it had
predicted 12,000 s and 65 GB. Once all had joined, the run kept only about ten cores busy. I did not trace that, and suspect the introducers and keepers, which run while the phones wait.

**It was stopped with no verdict,** 25 s after the sending, while the sleepers were still rising. By then it had taken 45 minutes on a shared machine, 41,000 CPU s, and 71 GB live.
The sending had needed under 40 GB. The last seconds took 1,800 CPU s each, against about 130 while sending. Whether that is the collector near its limit, or a storm when 360,000 phones rejoin their meshes, was not known.

## Collector or storm?

`--participants` misleads here. It keeps the largest channel's rate, so that all its sleepers wake to write, and it shrinks others under the 1,500 members from which links stand.
So I took the scenario apart, with the keepers' bandwidth scaled too:

- *The rest:* all but the largest channel, at 5,000 phones, and at 19,000 with three keepers.
- *The stream:* that channel alone, at 1,600 members, with authors so uneven that a third of the phones are awake, and at 2,000 with fewer, longer messages.

**None showed a storm.** All came to rest within 10 s of the last rise. The stream's phones sent no more packets while they rose than during the sending. In the rest,
packets rise ninefold 20 s after the first rise, when visits end and phones join their meshes. That is the pace of the warm-up, and it is where the full run had stopped.

**The collector reproduced it.** The rest at 5,000 has 600 MB live at its end. All rows simulate the same run:

| Memory | Code | CPU s in all | In the last 5 simulated s |
| --- | --- | --- | --- |
| No limit | Old | 127 | 5.5 |
| 720 MB | Old | 361 | 43 |
| 790 MB, about the full run's ratio | Old | 346 | 50 |
| 720 MB | With less garbage | Stopped at 331, 16 s before the end | |
| `GOGC=20`, which took 756 MB | All changes below | 222 | 11 |
| 790 MB, and garbage at most a sixth of that | All changes below | 190 | 15 |

I had expected less garbage to be the cure, and it changed nothing. The collector was restless from 400 MB live, because 280 MB were holes. A roomy warm-up scatters what lasts
over many spans, and Go counts their free slots against the limit, though it could fill them. With `GOGC=20` the warm-up leaves 33 MB of holes, not 168. So `skein-lab sim` now bounds garbage from the start.

| Change | What it took before | After |
| --- | --- | --- |
| Sessions reuse their segments' buffers, and a page's packed bundles are not copied out | Three of a page's five copies: 27% of the stream's garbage at 2,000 | |
| The journal's replay reuses its buffer | 25% of the rest's garbage while phones wake | |
| A process parses a list of keepers once | 3% of the rest's heap | |
| Decrypted texts are in a map, not in a table where they collide | 20% of the stream's garbage at 1,600, and less in a larger channel | |
| A simulated record is its differences from another disk's, and an index's rows take fewer bytes | 7% of the rest's heap, and 560 MB of the stream's | 5%, and 400 MB with more of the backlog in |

Together they take the stream at 1,600 from 83 to 49 GB of garbage, and from 1,800 to 1,450 MB live. The rest gains only 4% of its heap. Reports stayed byte for byte the same.

Not built: links that stand only while a kept channel is busy. A member of 2,000 costs 61 ms to join and one of 1,000 under 10, and those channels have over a quarter of all phones.
But standing links are what lets `peak-kept.toml` start from silence.

The models also showed [a stall in the product](helpers.md#passes-that-deepened-for-nothing).

## At full size again

Seed 80108, with a limit of 90 GB, on a shared machine. Two starts were ended within the first 12 simulated seconds, to take in that cure or to get more of the cores.

The next, at 0044aa5c, **was lost 15 s into the sending,** when other work filled the machine's memory. Its warm-up had taken 15,700 CPU s, with 61 GB live at most. The collector had taken 7% of the cores' time.

The last, at be02ed68, had about 14 cores. **It missed the 30 minutes, and had given no verdict** 9 s after the last sleeper had risen, when it was not yet at rest.

| Simulated | Minutes | CPU s | Live GB |
| --- | --- | --- | --- |
| 2m03s, just after the warm-up | 20 | 15,200 | 32 |
| 3m02s, just after the sending | 27 | 20,900 | 41 |
| 3m20s, when the first to rise join their meshes | 30 | 23,800 | 55 |
| 3m25s, which had taken the first try 41,000 CPU s and 71 GB | 33 | 26,400 | 64 |
| 3m30s, when all have risen | 38 | 32,600 | 74 |
| 3m39s | 50, and a pause of 9 | 44,900 | 82, and 99 resident |

I had predicted 64 GB live at the end. From 3m29s the heap was over its limit again, and a simulated second cost about 1,400 CPU s. So the bound on garbage only put that off.
Links are the largest item by then. Nothing shows whether the busy channel was still catching up or had jammed, as it did on real machines: the models had a tenth of its members.

A run that is ended is not judged. It should be, for the promises that need no settling and for the waits, and its progress should say what is not at rest. Either would have saved most of this run.

`kestrel.toml` was not run on this code.
