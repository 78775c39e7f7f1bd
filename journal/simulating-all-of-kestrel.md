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

## At full size

`kestrel-asleep.toml` at b25df855, on seed 70913, with a limit of 90 GB: the warm-up took 15,200 CPU s, and had 60 GB live at most. A fortieth of it had
predicted 12,000 s and 65 GB. Once all had joined, the run kept only about ten cores busy. I did not trace that, and suspect the introducers and keepers, which run while the phones wait.

**It was stopped with no verdict,** 25 s after the sending, while the sleepers were still rising. By then it had taken 45 minutes on a shared machine, 41,000 CPU s, and 71 GB live.
The sending had needed under 40 GB. The last seconds took 1,800 CPU s each, against about 130 while sending. Whether that is the collector near its limit, or a storm when 360,000 phones rejoin their meshes, is not known.

`kestrel.toml` was not run at full size. A fortieth of it, shortly before the last of these changes, predicts 41,000 CPU s and 82 GB live, so it probably still misses the aim.
