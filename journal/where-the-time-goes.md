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

So the limits of a seventh are about **30.5 s, 300 s and 37 s.** The whole has seven times the phones, keepers and machines, and the same first two limits. But its sleepers lack about 120 GB at the end, by a model of their wakes,
since each of the busy channel's members writes and wakes a seventh as often. Thirty keepers need **63 s** to send that. The phones' own uplinks could shorten it, and we have not counted on them.

The limit for one message is two trips over a phone's line and two over a keeper's, with a sync at the author, the keeper and the reader. That is about 70 ms at the median.

The shares of the cores come from the kernel's counts. "Computing", "sending" and "disk" divide the lab's own process by its CPU profile, which was taken on two of the phones' machines and on all keepers'.
The machines' network is a tunnel on their own cores, and we count all CPU time outside the lab's process as sending. Switching between threads counts as computing. "Stolen" is the time that a machine's host gave to other tenants.

## The third whole

400,000 phones ran on 229 machines of 8 cores, and 42 keepers of 500 Mbit/s on machines of 5. The product was that of 9e2eaa7a. All three columns are from [that one run](the-third-whole.md).

| | Joining | Sending | Waking |
| --- | --- | --- | --- |
| It took, s | 88 | 338, but for one phone that had not finished at 480 | 144 |
| The limit, s | 30.5 | 300 | 84 for 159 GB from the keepers alone, or 37 with the phones' uplinks |
| Half / 90% / all of the machines had finished, s | 39 / 41 / 88 | 326 / 327 / not all | 63 / 72 / 144 |
| One request, typical / slowest 1% | A join: 0.8 / 22 s | A message of the busy channel: 178 / 780 ms | A wake: 0.47 / 30 s |
| Phones' machines: computing / sending / disk / stolen / idle, % | 20 / 15 / 17 / 10 / 38 | 16 / 10 / 14 / 7 / 53 | 29 / 17 / 14 / 7 / 32 |
| Keepers' machines: the same | 28 / 32 / 5 / 10 / 25 | 15 / 26 / 1 / 10 / 48 | 23 / 31 / 1 / 10 / 35 |
| A keeper sent, Mbit/s of 425 | 24 | 340 | 335 |
| What they waited for | The schedule, which starts phones over 30 s | The schedule. Catch-ups also waited for the keepers' lines. | The keepers' lines. The phones sent as much as the keepers: 15 against 14 Gbit/s. |
| Why the last were last | Slower machines. The last two lost 62 and 66% of their CPU time to their hosts. | A fault: [one phone's window stayed at its least](bugs/window-stays-at-the-least-pace.md). Otherwise a few messages reached all machines alike 26 s after the load. | Slower machines. The last two lost 60 and 63% to their hosts, and the third last was done at 88 s. |

Up to the 90% mark, each phase is within twice its limit. A typical message takes 2.5 times its limit of 70 ms.

**What stands in the way.** The phases' tails are two machines whose hosts took most of their time. The p99 of single messages is not theirs, and [points at the packer](the-third-whole.md#what-sets-the-p99).

## The second whole

400,000 phones ran on 208 machines of 8 cores, and 48 keepers of 440 Mbit/s on machines of 6. The build was c8caf2f4. [The lab ran out of file descriptors](real-machines-with-the-feed.md#the-second-whole-at-c8caf2f4-the-peak-held-and-then-the-lab-ran-out-of-file-descriptors) in the last phase.
So **the last column is from the short run that followed,** which had 360,000 phones and a peak of 120 s. Its process's time is divided by the long run's profiles.

| | Joining | Sending | Waking, in the short run |
| --- | --- | --- | --- |
| It took, s | 104 | 333 | Over 70: 58 phones were still catching up |
| The limit, s | 30.5 | 300 | 52 for 99 GB from the keepers alone, or 33 with the phones' uplinks |
| Half / 90% / all of the machines had finished, s | 38 / 42 / 104 | 327 / 327 / 333 | 40 / 44 / not all |
| One request, typical / slowest 1% | A join: 1.3 / 27 s | A message of the busy channel: 141 / 913 ms | A wake: 0.39 / 27 s |
| Phones' machines: computing / sending / disk / stolen / idle, % | 20 / 15 / 17 / 17 / 32 | 23 / 8 / 17 / 12 / 40 | 29 / 14 / 18 / 12 / 27 |
| Keepers' machines: the same | 20 / 24 / 5 / 18 / 33 | 10 / 21 / 1 / 11 / 57 | 15 / 21 / 1 / 14 / 49 |
| A keeper sent, Mbit/s of 374 | 23 | 313 | 302 |
| What they waited for | The schedule, which starts phones over 30 s | The schedule. Catch-ups also waited for the keepers' lines. | The keepers' lines. The phones' machines sent about as much as the keepers. |
| Why the last were last | Slower machines. The last lost 62% of its CPU time to its host, and its packets waited 3 s. | A few messages reached all machines alike 27 s after the load. The last machine lost 43% to its host. | Slower machines, which lost 33 to 46% to their hosts |

Up to the 90% mark, each phase is within 1.4 times its limit. A typical message takes twice its limit of 70 ms.

**What stands in the way.** It is now the tail. In each phase the last machines are those whose hosts took a third to two thirds of their CPU time, and about 2,000 phones share such a machine.
They probably also set the p99 of 913 ms, since they hold over 1% of the phones. We have not split the waits by machine, so that is a guess. A phone's work cannot be moved to another phone, so only a cheaper phone would help.
The largest part that is not signatures or packets is the disk, at 17%.

## The first whole

400,000 phones ran on 224 machines of 8 cores, and 30 keepers on machines of 6. The build was e4707088. **The run did not hold,** and its waits come from [a tally in place of the judge](real-machines-with-the-feed.md#the-whole-at-e4707088-it-did-not-hold).

| | Joining | Sending | Waking |
| --- | --- | --- | --- |
| It took, s | Over 600: 9,810 phones never finished | Over 480: some awake phones were still catching up | Over 180: 375 million pairs were missing |
| The limit, s | 30.5 | 300 | 63 |
| Half / 90% / all of the machines had finished, s | 77 / 101 / not all. The first two leave out the phones that never finished. | 459 / 476 / not all | None had finished by 180 |
| One request, typical / slowest 1% | A join: 13 / 117 s | A message of the busy channel: 279 / 4,871 ms | A wake, to its last delivery before the deadline: 15 / 162 s |
| Phones' machines: computing / sending / disk / stolen / idle, % | 22 / 15 / 13 / 27 / 24 | 20 / 10 / 17 / 20 / 33 | 33 / 23 / 14 / 16 / 14 |
| Keepers' machines: the same | 25 / 33 / 3 / 17 / 22 | 15 / 27 / 1 / 17 / 40 | 28 / 41 / 1 / 12 / 18 |
| A keeper sent, Mbit/s of 595 | 37 | 444 | 172 |
| What they waited for | Keepers' handshakes: a keeper turned away up to 18,000 packets a second | Bytes: the keepers' lines were three quarters used, and the phones' uplinks hardly at all | Keepers that no longer heard their siblings, and mirrors that lacked the oldest messages |
| Why the last were last | Slower machines. The last three lost 46 to 56% of their CPU time to their hosts, and their packets waited 0.6 to 1.4 s on average. | They were caught in the jam of the last phase. | All were waiting for the keepers. |

The sending phase's shares cover its first 300 s. Its 90% mark lies deep in the next phase, whose jam would hide them.

**What stands in the way.** The whole is over three times its limit in joining, and more than that in waking.

- In the sending phase the machines waited, with a third of their time idle. Supply was short although phones had uplink to spare. That is a matter of coordination.
- In the last phase the machines were busy, but with the wrong work. A keeper sent 67,000 packets a second of 320 bytes on average, where its line could have carried 65,000 full ones. So the cure is again coordination, and not cheaper packets.
- The hosts took a fifth of all CPU time, and over half from the worst machines. Those machines set the p99 of the first 25 s, which was 30 to 42 s. No change to Skein removes that, but a phone that needs less CPU would feel it less.

## After the whole: a seventh with deep backlogs

Run 5 had the fixes that followed the whole, on machines that lost little time to their hosts. Its busy channel had 43 messages a second of 1,720 bytes, so that its sleepers fell as far behind as the whole's.

| | Joining | Sending | Waking |
| --- | --- | --- | --- |
| It took, s | 42 | 327 | Over 180: one phone never finished |
| The limit, s | 30.5 | 300 | 87 for 22 GB from the keepers alone. The phones sent more than the keepers, and beat that. |
| Half / 90% / all of the machines had finished, s | 41 / 41 / 42 | 327 / 327 / 327 | 66 / 75 / not all |
| One request, typical / slowest 1% | A join: 0.9 / 11 s | A message of the busy channel: 134 / 262 ms | A wake: 0.35 / 27 s |
| Phones' machines: computing / sending / disk / stolen / idle, % | 20 / 18 / 16 / 2 / 44 | 15 / 10 / 11 / 1 / 63 | 22 / 16 / 8 / 1 / 52 |
| Keepers' machines: the same | 29 / 33 / 5 / 1 / 33 | 17 / 35 / 2 / 1 / 46 | 23 / 29 / 2 / 1 / 45 |
| A keeper sent, Mbit/s of 595 | 31 | 511 | 352 |
| Why the last were last | The 10 s that a channel's first members take to call it synced | As in the run below | A fault: two phones stalled, probably at the same message, and only one got past it |

## After the first changes: a seventh

Run 4 had the build of the whole, and the machines of run 3. It kept every promise.

| | Joining | Sending | Waking |
| --- | --- | --- | --- |
| It took, s | 56 | 328 | 36 |
| The limit, s | 30.5 | 300 | 37. It is a bound for a sleeper that woke last and lacked everything, and this run had none. |
| Half / 90% / all of the machines had finished, s | 41 / 41 / 56 | 328 / 328 / 328 | 31 / 32 / 36 |
| One request, typical / slowest 1% | A join: 1.2 / 14 s | A message of the busy channel: 208 / 1,278 ms | A wake: 0.24 / 8.7 s |
| Phones' machines: computing / sending / disk / stolen / idle, % | 18 / 15 / 18 / 10 / 39 | 21 / 18 / 15 / 12 / 34 | 20 / 13 / 11 / 10 / 46 |
| Keepers' machines: the same | 23 / 28 / 5 / 4 / 40 | 15 / 26 / 1 / 9 / 49 | 23 / 28 / 1 / 5 / 43 |
| A keeper sent, Mbit/s of 595 | 32 | 524 | 384 |
| Why the last were last | A slower machine, which lost 35% of its time to its host and waited 28% for its disk. The others waited for the 10 s that a channel's first members take to call it synced. | A few messages reached their channel 28 s after the load, on all machines alike. Probably their author came back only then. | More work: the last phone woke at 30 s and lacked 24,000 messages. |

Each phase is within twice its limit. A single message is not: its median is three times the limit of 70 ms. Probably the keepers' lines were too full for them to send bundles often.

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
