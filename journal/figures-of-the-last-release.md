# What did the performance page say before it was measured again?

This is that page as it stood. Most figures are from the making of aa13b6f9, and the keeper's table and the rows on `kestrel-long` are later.
[docs/performance.md](../docs/performance.md) has the present figures, and [final-figures-with-the-feed.md](final-figures-with-the-feed.md) says how they were taken.

The *wait* is the time from `Send` to another member's app, between phones that no fault has hit. Unless a row says otherwise, a channel has
300 messages a second, 10-20% loss and a 90 ms round trip. Sends have idempotency keys, and payloads are encrypted. [scenarios.md](../docs/scenarios.md#figures) defines the figures.

Targets stand in brackets, and **a miss is in bold.** Figures with slashes are separate runs. All are of format 5, though not of one commit.
[The journal](final-figures-of-format-5.md) names each run's commit, and has the previous release's figures. Runs on one machine had 32 AMD EPYC cores.

## The largest channel

Simulated: 20,000 members, with restarts, and with the member that batches the messages killed twice.

```sh
go run ./cmd/skein-lab sim scenarios/peak.toml --seed 41101   # under 3 minutes on 32 cores; also seeds 41102 and 41103
```

| Figure | Three seeds |
| --- | --- |
| Wait p99, ms (400) | 395 / 385 / 393 |
| Wait p99.9, ms (700) | 487 / 475 / 509 |
| Confirmation p99, ms (1,000) | 842 / 836 / 842 |
| Catch-up after a restart, p99, s (1.5) | **2.1 / 2.1 / 2.1** |
| Mean upload, Mbit/s (1.25) | **1.35 / 1.35 / 1.36** |
| Highest upload, Mbit/s (5) | **5.2 / 5.5 / 6.7** |
| Packets a second (170) | **212 / 211 / 214** |

## On many machines

Real nodes, by [`skein-lab slice`](../docs/lab.md#many-machines), on virtual machines of 8 cores. Each row is one run. [The journal](real-machines-with-keepers.md) has the faults and the machines' load.

| Run | Machines | Promises | Wait p99, ms | Worst second's p99, of those not hit (1,000) |
| --- | --- | --- | --- | --- |
| 20,000 members; a tenth is cut off for 12 s | 256 | Held | 657 | 934 |
| 20,000 with keepers; half die for 10 s | 256 | Held | 641 | **1,180** |
| `kestrel-asleep` at 200,000 phones, with failing machines | 125 | Held | **6,930** (500) in the busy channel | **8-16 s** for the first 25 s |
| `kestrel-long` at 57,000 phones and four keepers, with failing machines | 36 | Held | **1,278** (400) in the busy channel | **5.9 s** at its start |
| `kestrel-long` at 400,000 phones and 30 keepers, with failing machines | 254 | **Not held** | **4,871** (400) in the busy channel | **42 s** at its start |

Only the last two rows are of a version with [the feed](../docs/feed.md). At 400,000 phones, 375 million of 1,925 million deliveries had not arrived 180 s after the load, nearly all of them for sleepers of the busy channel.
That run's waits leave those out, and its order was not checked. [Its journal entry](real-machines-with-the-feed.md) has the causes and the other figures, and [another](where-the-time-goes.md) says where the time goes.

## Against gossipsub

The rival is go-libp2p-pubsub over TCP with BBR, [tuned against Skein](../bench/README.md#gossipsub). It signs, stores and orders nothing. These are real processes:
50 members on one machine by `bench/compare`, and 2,000 on 62 machines by `bench/scenarios/two-thousand.toml`.

| Members | System | p50, ms | p99, ms | Bytes a delivery | CPU µs a delivery | MB | Out of order |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50 | Skein | 194-203 | **276** / 267 / 266 (270) | **575-585** (500) | 134-150 | **26** (25) | none |
| 50 | Gossipsub, `tuned` | 146-150 | 427 / 425 / 423 | 474-481 | 224-237 | 47-48 | 59-60% |
| 50 | Gossipsub, `all-to-all` | 51-52 | 300 / 300 / 298 | 542-543 | 310-326 | 55 | 66-67% |
| 2,000 | Skein | 265-287 | 374 / 425 / 358 | 539-555 | 164-175 | 30-31 | none |
| 2,000 | Gossipsub, a mesh of 5-6 | 447-468 | 731 / 752 / 717 | 617-624 | 217-230 | 44-46 | 20-21% |

At 2,000 the aim was half of gossipsub's p99 and CPU. Skein has **0.50-0.57** and **0.75-0.77**. Gossipsub loses the 2% that is sent while a phone is
down. Skein delivers those later, so over all deliveries its p99 is the worse: 3.3-3.6 s against 0.7-0.8.

## Real processes on one machine

`skein-lab run scenarios/NAME.toml`. The first two ran at the same time, as did the last two, on separate cores and one disk. That lengthens the waits of `fifty`, against the table above.

| Scenario | Wait p99, ms | CPU µs a delivery | Most memory, MB |
| --- | --- | --- | --- |
| `fifty` | **340 / 358 / 528** (270) | 136-142 | **26** (25) |
| `peak-small`, 200 members | **419 / 429 / 580** (320) | 149-154 | **28** (25) |
| `village`, a light load | **909 / 423** / 400 (400) | | 25-29 |
| `backlog`, with a catch-up of 17-20 s (20) | 279 / 285 / 289 (600) | 123-127 | 50-56 (64) |

Plain `skein node` processes, by [`bench/cmd/cost`](../bench/README.md#what-a-plain-node-costs):

| Figure | Three runs |
| --- | --- |
| A reader's CPU, µs a delivery (58) | **91 / 84 / 88** |
| Fetching 180,000 messages from one holder, through loss, s (15) | 7.3 / 10.9 / 9.1 |
| The same from eight holders on loopback, s (3.5) | **4.0 / 3.6 / 3.8** |

## Failures at the peak

Simulated, with 1,600 members: `skein-lab sim scenarios/peak-NAME.toml`, on seeds 41301 to 41303. The waits are the worst second's, of the members that no fault hits. No promise broke.

| Scenario | Wait p99, ms | Catch-up of those hit, p99, s |
| --- | --- | --- |
| `steady` | 360 / 369 / 369 (450) | |
| `cut-tenth` | 442 / 442 / 418 (550) | 4.6-4.8 (5) |
| `cut-half` | **2,425** / 672 / **803** (750) | 4.6 (6) |
| `flap` | **623** / 516 / **639** (600) | **4.3-4.6** (4) |
| `kill-quarter` | **1,671 / 1,638 / 1,638** (1,500) | 4.0-**4.2** (4) |
| `kill-half` | 1,737 / 1,966 / 1,606 (2,000) | 5.4-5.9 (6) |
| `kill-half-carrier` | **1,278 / 950 / 1,049** (750) | **5.1-5.2** (5) |
| `kill-half-servers` | 500 / 459 / 451 (550) | **4.9-5.0** (4) |
| `churn` | 918 / **1,638 / 1,835** (1,000) | 5.2-**6.5** (6) |
| `return` | 754 / 737 / 721 (1,000) | **13-20** (10) |

Most of these runs also miss their targets for packets, which rise to between 275 and 874 a second.

## Other scenarios

Simulated, on seeds 41101 to 41103. Each file in `scenarios/` describes its load. No promise broke.

| Scenario | Wait p99, ms | Also |
| --- | --- | --- |
| `pile-up`: 9,000 messages behind a gap | 501 / 454 / 596 (600) | Catch-up 1.0-1.2 s (2) |
| `return`: owed 180,000 messages | | Catch-up 17-19 s (20) |
| `sudden`: from silence to the peak | 383 / 414 / 445 (600) | |
| `small-groups`, with crashes | 547 / 608 / 614 (1,000) | |
| `old-flash` | 793 / 983 / 860 (1,000) | |
| `slow-disk` | 891 / 905 / 901 (1,000) | |
| `large`: 1% over 16 KB | 700 / 1,135 / 748 (1,500) | |
| `trickle`: 50 slow channels | 768 / 772 / **819** (800) | **0.10-0.11** Mbit/s (0.1) |
| `thin`: uplinks of 0.38 Mbit/s | **1,368 / 1,802 / 1,671** (1,300) | |
| `weak-nat` | **1,159 / 2,556 / 1,180** (1,000) | |
| `market`: a crowd on a weak network | **4,424 / 6,111 / 3,080** (1,800) | |
| `forgetful`: short retention | | Outboxes drain in **34** / 9 / **25** s (15) |

## A keeper

Real, by [`skein-bench keeper`](../bench/README.md#the-capacity-of-one-server) on a 32-core EPYC: one server of three on 4 cores, with 6,000 open channels, no loss and no pushes. Each load lasts 2 or 3 s.
Messages and restarts are measured on a disk, and the rest in memory. Each cell has three runs. Bold figures miss their targets.

| Load | Last release | This one | NATS JetStream |
| --- | --- | --- | --- |
| Thousands of wakes a second | 6.9 / 8.9 / 9.4 | 54.8 / 56.3 / 52.5 | 2.4 / 4.4 / 4.7 |
| Thousands of backlogs' messages a second, to 32 phones | 178 / 163 / 188 | 1,899 / 2,058 / 2,079 | 329 / 310 / 409 |
| Thousands of kept messages a second (target 21) | 6.7 / 8.0 / 8.0 of 8 offered | **15.2 / 14.0 / 14.0** of 17 | 23.7 / 23.4 / 21.6, or 45 unsynced |
| p99 of 4,000 wakes a second, beside 500 messages and those backlogs | 2.9 / 2.7 / 2.8 s | 8 / 6 / 5 ms | 2.2 / 1.6 / 1.1 s |
| The same for 25,000 wakes and 2,000 messages (target 30 ms) | | **3.6 / 3.9 / 0.09 s** | |
| Seconds until it serves a wake after a kill | 3.8 / 3.5 / 3.5 | 0.6 / 0.6 / 0.7 | |
| Seconds until all channels are ready (target 1) | 3.8 / 3.5 / 3.5 | **1.7 / 2.2 / 2.9** | |
| Megabytes when idle, after a burst, and 70 s later (one run, on 2 cores) | 328, 508, 512 | 329, 477, 383 | |

This release's phones have resumption tickets. Without them it serves about as many wakes as the last. A burst of 128,000 wakes takes it to 1.3 GB.
A wake asks three keepers, and only one JetStream server. JetStream checks no signatures, and ran unsynced for wakes and backlogs.

On one core a keeper serves about 13,500 wakes, 556,000 messages of backlogs, or 5,700 kept messages a second. So four cores give up to 4.0, 3.7 and **2.4** times as much.
The engine's lock limits the kept messages: [the journal](keeper-engine.md) has the reasons, and the other runs.

## The API

Real, medians of three runs: `go -C apptest test ./httpapi -run - -bench . -benchtime 150ms -cpu 4`. Messages have 100 bytes.

| Call | Go | HTTP | `mobile` |
| --- | --- | --- | --- |
| A send, with its disk sync | 1.3 ms | 1.6 ms | 1.4 ms |
| Read 180,000 messages | 0.47 s | 0.66 s | 0.67 s |
| A page of 100, among 180,000 | 0.53 ms | 0.99 ms | 0.58 ms |
| A message by ID | 5 µs | 147 µs | 6 µs |
| One message from each of 2,000 channels | 8 ms | 9 ms | 26 ms |
