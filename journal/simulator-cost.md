# What a simulated phone costs

## The problem

At ee477e0 `peak.toml` took half as long again as at cbd3bc4, and 30 GB with `GOGC=300`. A run with a quarter of 20,000 at a gap
outgrew 60 GB. `kestrel.toml` had not been tried, and had to fit in 100 GB.

All figures are single runs on a shared machine at a load of 10 to 55, where the CPU time of one binary varied by a tenth. Each pair ran
side by side, and gave a byte-identical report. *Live* is the heap after a collection, at the end of the sending or of the gap.
"Kestrel at 4,000" also has `--warmup 40s --duration 20s`, and "herd at 60" has `--duration 25s --settle 1s`.

## Where the memory was

`kestrel.toml` at 20,000 phones had 2,690 MB live. By its heap profile:

| Part | Share | Unit cost |
| --- | --- | --- |
| Index files on the simulated disks | 22% | 33 bytes for each message on each phone |
| The rest of those disks | 11% | About 110 bytes for each bundle on each phone, and the small files |
| Links | 25% | 1.3 KB each: 512 bytes of `Peer`, 550 in the parts' tables, and the maps. The tables had room for twice the links. |
| Channels, before any link or message | 11% | 9 KB each, in some twenty structs, of which none has 2 KB |
| The store's table and page cache | 7% | About 100 bytes for each unsealed bundle, and up to 140 KB of pages |
| The cutter's last bundle | 3%, and 12-19% in `peak.toml` | Up to 75 KB a phone |
| The simulator's packets, mailboxes and records | 6% | |

So a quiet phone with 15 links needs about 50 KB, and a member of the busy channel 130 KB at first, and then about 6 KB a second for its history.
The process takes a little over twice the live heap, or four times with `GOGC=300`. That factor, and no growth worse than linear, explains the 30 and the 60 GB:
`stuck-quarter.toml` had 0.95 MB live for each phone at 600, and 0.94 at 300.

## What each change gained

| Change | Scenario | Before | After | Costs |
| --- | --- | --- | --- | --- |
| Indexes are deltas against a shared text | stuck-quarter at 300 | 282 MB | 228 MB | 3-5% of CPU in runs that write or read many indexes |
| The same, and the backlog is held once | herd at 60 | 479 MB | 322 MB | |
| A cloned file is copied when it changes | herd at 60 | 320 MB | 298 MB | |
| Link tables grow by an eighth | kestrel at 4,000 | 327 MB | 314 MB | |
| The cutter's bundle is behind a weak pointer | peak at 600, 10 s | 166 MB | 145 MB | 4% more allocation |
| Batches come from a pool | Four real nodes in 1,000 channels, allocated while joining | 526 MB | 358 MB | |
| Signing with curve25519-voi | `BenchmarkSign`, real | 29 µs | 17 µs | |
| `worlds` divides the cores between its runs | Eight quick worlds | 118 CPU s | 103 CPU s | 30 s in place of 23, since the longest world ends alone |
| A memory limit of three quarters of the machine | | | | Not measured: no run here came near it |

Members list the same IDs in their indexes, but with their own record numbers, checksums and segment boundaries, so no two pages are equal.
A delta keeps about a quarter. Deltas of 4 KB took half as long again to read as those of one page. A compression library was not tried:
it would need a choice of dictionary, and this needs none.

## What lost

None of these was committed.

| Idea | Result |
| --- | --- |
| Longer windows, by letting each phone run ahead by its own delay | Not built. With all delays at 20 ms, which doubles the window, an input took 5.9 µs in place of 6.3. |
| Phones wait while the collector marks, and so pay no write barriers | 0-4% of CPU and 2-9% of the process's memory, for a hook that leans on how the runtime turns its collector off. `GODEBUG=gcstoptheworld=1` gained 5% in one pair. |
| `GOGC=400` for small worlds | Within the noise, for twice the memory |
| Load the first cache lines of 16 phones in a tight loop before running them | 54.2 and 49.8 s became 54.4 and 50.2 |
| Pooled lists of sent packets, and freeing idle mailboxes | 2% of the heap, and no CPU |
| Dropping a cutter's or an assembly's buffer once it is four times too large | Nothing. My guess was that one rare large bundle had left those buffers. The usual bundle is that large. |

## The result

At c2e0b61, which also has other changes to the protocol:

| Scenario | CPU s at ee477e0 | now | Process at ee477e0 | now | Live now |
| --- | --- | --- | --- | --- | --- |
| kestrel at 20,000 | 677 | 718 | 5.4 GB | 4.4 GB | 2.0 GB |
| peak at 2,000 | 202 | 217 | 2.1 GB | 1.4 GB | 0.6 GB |

These pairs did not run side by side. Times twenty, `kestrel.toml` has 41 GB live, takes 88 GB, and needs 14,400 core-seconds. Its two largest channels are
too small at a twentieth to keep a crew, which by `peak.toml` at 1,000 and 2,000 adds about 2 GB live and 800 core-seconds. Times ten, `peak.toml` takes 14 GB and 2,200 core-seconds.
Both are extrapolations, and a larger heap misses the cache more.

**The CPU time did not fall.** The network model is a tenth of it, and the rest is the product waiting for memory: no line takes 3%. What is left to gain is work
that the protocol need not do:

- A silent channel of 2,000 takes 33-45 CPU s in its warm-up, against 3 at 1,000, to build the crew's links. That is a fifth of `peak.toml`.
- In `stuck-quarter.toml` at 2,000 a simulated second grows from 5 to 27 CPU s during the gap. Looking up cites is 13% of the run.
- In `herd.toml`, 15% went on walking the queue of wants again for each link.

A real node in 1,000 empty channels of four still has 13.9 KB live for each, against 8.5 at cbd3bc4, which accounts for most of its 46 MB against 32. The growth is spread
over all the parts: the largest are the store and the engine's channel, at 1.8 KB each, and the election at 1.2. Only building a channel's parts at their first use would win it back.

## After links were found ahead of a stream

Members of large channels now find about 50 links when they join, and most of those then lie dormant. At c643660 `kestrel.toml` at 20,000 phones had 2.7 GB live and took 6.3 GB.
Links are 45% of that: 512 bytes for each `Peer`, dormant or not, and tables and maps with room for the most links that there ever were.
The heap is nearly as large in the warm-up, while all those links are up. Finding them takes about two thirds of the run's time.

These are single runs on a shared machine at a load of 20 to 200. Each pair gave a byte-identical report.

| Change | Scenario | Live at the end, MB | Process, MB | CPU s | Kept |
| --- | --- | --- | --- | --- | --- |
| Maps of nodes and of parked bundles, and mailboxes, give back their room; with a limit of 3,750 MiB | kestrel at 20,000 | 2,753 to 2,589 | 6,250 to 3,940 | 1,154 to 1,377 | Yes |
| The first and last of those, tables that hold a pointer for each link and free it with the link, and `GOGC=50` | kestrel at 20,000 | 2,739 to 2,355 | 6,190 to 4,840 | 993 to 1,199 | No |
| The same with `GOGC=100` | peak at 2,000 | 624 to 597 | 1,470 to 1,500 | 168 to 178 | No |

The tables of pointers hardly lower the warm-up's peak, and cost every packet a cache miss. They were not committed. `GOGC=50` took the collector from 5% to 12% of the time,
and a memory limit does the same only when it is needed. That limit is now two thirds of the memory that is available, since others may be using the machine.

**At a tenth of its size** `kestrel.toml` has crews in its largest channels. Shortly before e7d07e7, with a tenth of the limit that a machine of 125 GiB would get, it had 6.4 GB live, took 8.6 GiB and needed 5,300 CPU s.
Times ten, the whole takes 93 GB and about half an hour on 30 cores. That is an extrapolation. The runtime needs a fifth of the limit for itself, so the collector ran almost without pause;
a higher `GOMEMLIMIT` should save much of that time.

**Catching up has no hot spot.** With 1,000 of 2,500 members of `rush.toml` cut off, no function takes 4% of the time. Planning stripes takes 12%, the scheduler 12% and the delivery rule 5%.
Memory doubles at the heal, from 0.67 to 1.55 GB at 2,500 with a tenth cut off, and no part of it is a tenth: parked bundles, packets on their way, half-built bundles and the disks all grow.
