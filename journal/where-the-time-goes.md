# Where the time goes

This file has one table for each measured run of the main job, `kestrel-long.toml` on real machines. [The runs' file](real-machines-with-the-feed.md) has the machines and the faults, and
[the lab's page](../docs/lab.md#where-the-time-goes) defines the three phases. All figures are real, and each is from one run.

## How the limits are counted

The scenario sets part of each phase's length: phones start over 30 s, send for 300 s, and wake for good over 30 s. A phase's limit is the larger of two times.

| Phase | The scenario's schedule, and then | The hardware, if all came at once |
| --- | --- | --- |
| Joining | 30 s, and four round trips and a sync for the last phone, or 0.5 s | A phone needs a handshake with each of its keepers, at 330 µs. For a seventh that is 65 s of CPU on 24 cores, or 3 s. |
| Sending | 300 s, and one wait | The keepers' lines cannot carry the busy channel's wakes alone, so phones' uplinks count too. Those have room. |
| Waking | 30 s, and the longest backlog. A sleeper of the busy channel that never woke lacks 23 MB, which takes 7 s at 30 Mbit/s and 15% loss. | The sleepers of a seventh lack 4.1 GB. Four keepers send 595 Mbit/s each, of which 15% is lost, so that takes 16 s. |

So the limits are about **30.5 s, 300 s and 37 s.** They are the same for the whole, which has seven times the phones, keepers and machines.

The limit for one message is two trips over a phone's line and two over a keeper's, with a sync at the author, the keeper and the reader. That is about 70 ms at the median.

The shares of the cores come from the kernel's counts. "Computing", "sending" and "disk" divide the lab's own process by its CPU profile, which was taken on two of the phones' machines and on all keepers'.
The machines' network is a tunnel on their own cores, and we count all CPU time outside the lab's process as sending. Switching between threads counts as computing. "Stolen" is the time that a machine's host gave to other tenants.

## Before the changes: a seventh

Run 3 had 57,143 phones on 32 machines, and four keepers. A bug of the lab made three keepers deaf in the last phase, so its tail is worse than the product's.

| | Joining | Sending | Waking |
| --- | --- | --- | --- |
| It took, s | 87 | 319 | Over 180: at least ten phones never finished |
| The limit, s | 30.5 | 300 | 37 |
| Half / 90% / all of the machines had finished, s | 45 / 53 / 87 | 317 / 317 / 319 | 108 / 150 / not all |
| One request, typical / slowest 1% | A join: 11 / 52 s | A message of the busy channel: 236 / 2,236 ms | A wake: 0.36 / 64 s |
| Phones' machines: computing / sending / disk / stolen / idle, % | 23 / 23 / 17 / 11 / 25 | 24 / 22 / 12 / 7 / 34 | 22 / 21 / 6 / 7 / 44 |
| Keepers' machines: the same | 26 / 31 / 5 / 7 / 32 | 17 / 24 / 2 / 9 / 49 | 13 / 26 / 0 / 4 / 56 |
| A keeper sent, Mbit/s of 595 | 51 | 419 | 105 |
| Why the last were last | Slower machines. The last three lost 35 to 47% of their CPU time to their hosts, against a mean of 11%. | One message reached everybody 17 s late. Its author was probably killed with it in its outbox. | Waiting for deaf keepers |

**The machines mostly waited, so the work is in how they coordinate.** No keeper was short of cores in any phase.

- A typical join waited for a timer: the first members of a channel take 10 s to call it synced. Meanwhile the newcomers linked to each other and to keepers.
- Nearly all awake members of the busy channel got its first 8 s in lumps, 2.1 s apart. The same lumps came after each restart, and on the slow machines. A reader that meets a late keeper reads at intervals.
- The keepers served 1,500 wakes a second with ease. They jammed 20 s after the first sleepers had woken, which is when a woken member begins to link.
- A small channel's awake members relied on neighbours that had gone. Their p99 was 12.2 s.
