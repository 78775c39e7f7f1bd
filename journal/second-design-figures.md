# What the rewrite gained and lost

The control layer was rewritten after the release, cbd3bc4. The second design's figures, of 95b9b87, are [at the end](#the-second-designs-figures).
This page compares the two, and keeps what was measured only on the first.

## Method

`peak.toml` (simulated) and `fifty.toml` (real, cut to 20 s) ran on both commits in turn, on three seeds, on an idle machine of 32 cores. Each commit used its own lab, and
the new one's `top-uploaders` hits the carrier first, which is harsher. The other scenarios ran once, on seed 1, and seeds can differ by a factor of two in the small ones.
Every run is reported. 9d6b8dd, which changes when a train cuts the rate, came after them.

## The comparison

| | First | Second | |
| --- | --- | --- | --- |
| peak: p99, ms | 439-454 | 411-424 | Better, on 4% fewer bytes |
| harsh, flash: p99, ms | 541-598, 379-385 | 547, 349 | The same, and better |
| split: p99, ms | 768-1,110 | 396 | Better |
| fifty, real: p50, ms | 183-196 | 169-172 | Better |
| fifty, real: p99, ms | 272-276 | 285-304 | Worse, mostly in the first four seconds |
| fifty, real: bytes, and CPU | | 1.05 times, and 1.11-1.21 times | Worse |
| pile-up, blackout: p99, ms | 396-584, 257-269 | 797, 854 | Worse |
| Simulating peak: wall time, and memory | 50-60 s, 18-20 GB | 78-89 s, 28-30 GB | Worse. By that ratio `kestrel.toml` would not fit in 125 GB. |

The aim was a design that does well on networks that nobody tuned it to. **It does not yet.** Of 60 freshly drawn ones 58 finished, and 23 of those waited over twice what their distances allow.
The few that we had looked at while tuning had a median of 0.87 times, against 1.37 here: so a fresh sample should have been run far earlier. The first design was not run on these.

## The first design's figures

None of these is of today's code, and no run in them broke a promise. Three figures in a cell are seeds 1, 2 and 3.

### Simulated, at 3470012

`skein-lab sim scenarios/NAME.toml --seed N --json`. That lab's `top-uploaders` did not single out the carrier.

| Scenario | Wait p99, ms | Mean upload, Mbit/s | Also |
| --- | --- | --- | --- |
| peak | 453 / 454 / 439 | 1.18 / 1.19 / 1.16 | Catch-up p99 1.5-1.8 s |
| headroom | 655 / 2,245 / 621 | 3.23 / 2.91 / 3.15 | On seed 2 the carrier braked at the start, and never cleared that backlog |
| storm | 418 / 417 / 416 | 1.21 / 1.20 / 1.17 | Repaired in 0.5 s, with 1.2-1.3 copies each |
| everyday | 532 / 537 / 543 | 0.090 / 0.080 / 0.080 | |
| harsh | 569 / 598 / 541 | 1.36 / 1.40 / 1.36 | |
| flash | 383 / 379 / 385 | 0.63 / 0.64 / 0.62 | |
| field | 1,626 / 1,602 / 1,642 | 0.60 / 0.60 / 0.60 | |
| pile-up | 584 / 441 / 396 | 1.27 / 1.35 / 1.35 | Catch-up 0.6-0.9 s |
| herd | 391 / 391 / 389 | 3.07 / 3.07 / 3.03 | Catch-up 65 s |
| return | 289 / 287 / 308 | 1.24 / 1.21 / 1.22 | Catch-up 15.6 / 15.4 / 13.9 s |
| split | 1,110 / 768 / 934 | 0.31 / 0.28 / 0.30 | Heals in 2.2-3.2 s |
| blackout | 269 / 257 / 269 | 0.33 / 0.31 / 0.32 | Back in 1.3-1.7 s |
| disks | 266 / 251 / 285 | 0.33 / 0.32 / 0.33 | |
| idle | 889 / 866 / 823 | 297 / 286 / 261 bit/s | |

Those scenarios flattered it, since their members have just joined and it kept a crew ready after a join. After ten silent minutes
(`peak.toml --participants 1000 --warmup 600s`) its p99 was 967 ms in the first second, 401 in the next, and 606 over the run.

**The whole network.** `kestrel.toml` has 400,000 phones in 6,000 channels, and 384 million deliveries. On seeds 1 and 2 the p99 was 409 / 410 ms in the channel of
20,000 at 300 messages/s, 537 / 535 ms in the one at 10, and 731 / 723 ms in the smallest, on a mean upload of 0.076 Mbit/s.
A run took 9 minutes on 26 cores and most of 125 GB. One of `headroom.toml` took 5 minutes on 14, and about 60 GB.

**Growth.** The p99 rose by about 13 ms with each doubling of a channel, to 443 ms at 100,000, and a phone's costs did not follow the size of the network.
[scaling.md](scaling.md) has both tables.

### Real processes on one machine, at 46476fc

`skein-lab run scenarios/NAME.toml --seed N --json`, in turn with the tag `baseline`, on an idle machine.

| Scenario | | Wait p99, ms | Bytes a delivery | CPU s a million | Most memory, MB | Catch-up, s |
| --- | --- | --- | --- | --- | --- | --- |
| village | first design | 191 / 156 / 187 | 1,703-1,835 | 1,091-1,273 | 17 | 1.4 / 1.0 / 1.2 |
| | baseline | 157 / 146 / 156 | 2,649-2,821 | 2,575-3,120 | 15 | 2.0 / 1.6 / 2.2 |
| fifty | first design | 271 / 274 / 272 | 539-547 | 120 / 119 / 123 | 19 | |
| | baseline | 152 / 153 / 160 | 4,171-4,278 | 1,033-1,094 | 18 | |
| peak-small | first design | 349 / 300 / 346 | 496-498 | 120 / 112 / 126 | 22 | 1.6 / 1.5 / 1.5 |
| | baseline, cut to 15 s | collapses | 43,000-57,000 | 4,400-5,800 | 35 | never |
| backlog | first design | 337 / 274 / 377 | 459-479 | 114-125 | 34 | 16.7 / 16.3 / 15.1 |
| | baseline | 4,022 / 6,013 / 1,548 | 2,449-2,574 | 945-1,104 | 60 | 82 / 82 / 69 |

### Real, on many machines

With 2,000 members on 160 machines (242fb4d) the p99 was 378 / 354 / 355 ms, within 6% of the simulator's. Gossipsub, untuned and as go-waku sets it, had
1,233 / 1,266 / 1,249. The largest run (46476fc) had 180,000 phones on 450 machines and 173 million deliveries, with a p99 of 510 ms in the busy channel.
With 100,000 phones and faults from outside it was 7 s. [real-machines.md](real-machines.md) and [gossipsub-comparison.md](gossipsub-comparison.md) have every run.

## The second design's figures

These are of 95b9b87, with the targets of that time in brackets. Three figures in a cell are seeds 1, 2 and 3.

### The main job

Simulated: 20,000 members at 300 messages a second, with restarts, and the carrier killed at 10 s and 20 s.

```sh
go run ./cmd/skein-lab sim scenarios/peak.toml --seed 1 --json   # 80-90 s and 30 GB on 32 cores, with GOGC=300
```

| | Target | 95b9b87 | cbd3bc4 |
| --- | --- | --- | --- |
| Wait p50, ms | | 303 / 306 / 303 | 333 / 328 / 328 |
| Wait p99, ms | 400 | **411 / 415 / 424** | 453 / 454 / 439 |
| Wait p99.9, ms | 700 | 498 / 503 / 499 | 569 / 602 / 578 |
| Confirmed p99, ms | 1,000 | 819 / 821 / 823 | 901 / 897 / 895 |
| Catch-up p99, s | 1.5 | **1.68 / 1.67 / 1.53** | 1.61 / 1.77 / 1.54 |
| Mean upload, Mbit/s | 0.95 | **1.14 / 1.15 / 1.11** | 1.18 / 1.19 / 1.16 |
| Most upload, Mbit/s | 5 | 4.76 / 4.78 / 4.82 | 4.64 / 4.50 / 4.44 |
| Packets a second | 215 | **245 / 245 / 241** | 258 / 256 / 255 |

Most seconds have a p99 of 370-400 ms, and the worst around a kill 460-525. [The journal](peak-budget.md) says where the time and the bytes go.

### Other scenarios

Simulated, seed 1, one run each: `skein-lab sim scenarios/NAME.toml --json`. Of these 22, 12 meet all their targets.

| Scenario | Members and load | Wait p99, ms | Mean upload, Mbit/s | Also |
| --- | --- | --- | --- | --- |
| harsh | 5,000 at 300/s, 19-36% loss | 547 (650) | 1.34 (1.5) |  |
| flash | 5,000, from 3 to 300/s | 349 (450) | 0.598 | Most upload 4.71 Mbit/s (5) |
| pile-up | 1,000 at 300/s; 9,000 messages parked | **797** (600) | 2.09 | Catch-up p99 1.71 s (2) |
| return | 60 at 300/s; one owed 180,000 messages | 269 | 1.18 | Catch-up max 16 s (20); **most upload 5.29 Mbit/s** (5) |
| landing | 150 at 300/s; 60 away for four minutes | 1,294 (1,500) | 1.17 | Catch-up p99 of its two faults **81.3** and 39 s (60) |
| long-split | 10 at 300/s, split for five minutes | 1,425 (3,000) | 1.68 | **Catch-up p99 60.8 s** (20) |
| split | 200 at 30/s, partitions | 396 | 0.368 | Catch-up p99 2.58 and 1.7 s (10); drain p99 1.88 s (10) |
| returning-author | 30 at 300/s; the busiest offline for 60 s | 485 (1,000) | 1.27 |  |
| blackout | 100 at 30/s; all lose power | 854 | 0.405 | Catch-up p99 2.9 s (5) |
| disks | 60 at 30/s; lost and full disks | 267 | 0.364 | 11 sends refused |
| forgetful | 200 at 100/s that keep little | 1,749 | 0.596 | Drain p99 4.03 s (15) |
| dead-relay | 3 that meet through a relay | 519 | 0.0363 | Catch-up max 3.49 s (10) |
| thin | 30 at 30/s on 0.38 Mbit/s | **2,179** (1,300) | 0.212 |  |
| weak-nat | 100 at 100/s, thin uplinks, symmetric NAT | **4,293** (1,000) | 0.583 |  |
| starved | 100 at 300/s, overloaded | | 0.622 | 960 sends refused; all others arrive |
| jitter | 30 at 300/s, much jitter | **2,146** (1,500) | 1.3 |  |
| slow-disk | 40 at 300/s, syncs of 120 ms | **1,384** (1,000) | 1.17 |  |
| large | 60 at 300/s, 1% over 16 KB | **2,654** (1,500) | 4.83 |  |
| paste | 8; one pastes 7 MB | 16,286 (20,000) | 3.49 | Wait p50 7,946 ms (12,000) |
| trickle | 50 in 50 slow channels | 694 (800) | 0.0949 (0.1) |  |
| idle | 1,000 in 128 near-silent channels | 584 (2,000) | 0.254 kbit/s (0.35) |  |
| night | 1,200, a third asleep | 983 (2,000) | **1.1 kbit/s** (1) | In smaller channels 1,294 (2,000) and 1,565 ms (3,000); catch-up p50 0.776 s (1.5); catch-up p99 7 s (10) |

Three ran only cut down, at a4d6aa0, and so say little about their full size.
`everyday` and `herd` did not finish simulating in the time allowed, and `storm`, `field` and `kestrel` were not run.

| Scenario and flags | Wait p99, ms | Also |
| --- | --- | --- |
| `rush --participants 5000 --warmup 60s --duration 8s --settle 12s` | 526 | 1.18 Mbit/s. It ends before the partition. |
| `servers --participants 5000 --warmup 50s --duration 12s --settle 10s` | 342 | |
| `headroom --participants 1700 --warmup 25s --duration 5s --settle 2s` | 678 | **3.40 Mbit/s** (3.2), and **10.5** (10) at most. cbd3bc4 waits 553 ms. |

**Networks that it was not tuned to are often much slower.** We drew 60 at random, each with capacity to spare, with a script that is not in this
repository, and 58 finished simulating in the time allowed. Over the p99 that a network's distances allow, the measured one had a median of **1.37** (0.9) and a p90 of **10.07** (1.25).
It was **over 2 in 23** (none), with a p99 of up to 20 s, and one of them refused 17 sends. The worst have uplinks of 0.5 to 4.4 Mbit/s.

### Real processes on one machine

`fifty.toml` with its `duration` cut to 20 s, in turn with cbd3bc4 on an otherwise idle machine. CPU includes the lab's own network model.

```sh
sed 's/^duration = .*/duration = "20s"/' scenarios/fifty.toml > short.toml
go run ./cmd/skein-lab run --seed 1 --json short.toml
```

| | Target | 95b9b87 | cbd3bc4 |
| --- | --- | --- | --- |
| Wait p50, ms | | 172 / 169 / 171 | 183 / 188 / 196 |
| Wait p99, ms | 230 | **304 / 301 / 285** | 272 / 274 / 276 |
| Bytes a delivery | 400 | **576 / 575 / 583** | 545 / 546 / 554 |
| Most upload, Mbit/s | 5 | **7.4 / 6.7 / 8.7** | 3.9 / 3.8 / 3.7 |
| Packets a second | | 335 / 339 / 341 | 271 / 272 / 270 |
| CPU s a million deliveries | 0.7 of cbd3bc4's | **151 / 138 / 148** | 125 / 125 / 127 |
| Most memory, MB | 20 | 19.2 / 19.1 / 19.2 | 17.6 / 17.3 / 17.3 |

The first four seconds have a p99 of 280-400 ms, and most later ones 220-250. `village.toml`, `peak-small.toml` and `backlog.toml` have not been measured.

The [baseline](baseline.md), commit 3859ce8, in which every author floods its own messages, is quicker here, since this file has no limit on upload. Over 30 s, on seeds 11-13, its p99 was
172 / 155 / 157 ms, for 10-11 Mbit/s, 4,392-4,673 bytes a delivery and 1,067-1,082 CPU s a million. In turn with it, 9a2b0b5 had 384 / 271 / 362 ms.

## The simulated figures at 5f2259e

### The main job

Simulated: 20,000 members at 300 messages a second, with restarts, and the carrier killed at 10 s and 20 s.

```sh
go run ./cmd/skein-lab sim scenarios/peak.toml --seed 81 --json   # about 4 minutes on 12 cores
```

| | Target | Seeds 81 / 82 | ee477e0, seed 81 |
| --- | --- | --- | --- |
| Wait p50, ms | | 314 / 308 | 307 |
| Wait p99, ms | 400 | **450 / 414** | 423 |
| Wait p99.9, ms | 700 | 537 / 514 | 522 |
| Confirmed p99, ms | 1,000 | 848 / 840 | 821 |
| Catch-up p99, s | 1.5 | **2.08 / 1.86** | 1.64 |
| Mean upload, Mbit/s | 1.05 | **1.16 / 1.17** | 1.12 |
| Most upload, Mbit/s | 5 | **6.96 / 6.06** | 4.82 |
| Packets a second | 215 | 207 / 211 | 239 |

`rush.toml` adds a partition of 12 s that heals. On seed 81 its p99 is **922 ms** (700), on 1.34 Mbit/s (1.4), and the side that was cut off catches up in **12 s** (8).
That run takes 45 GB, and about 18 minutes on a busy machine.

### Other scenarios

Simulated, seed 81, one run each: `skein-lab sim scenarios/NAME.toml --seed 81 --json`. Of these 24, 15 meet all their targets.
Small scenarios can differ by a factor of two between seeds.

| Scenario | Members and load | Wait p99, ms | Mean upload, Mbit/s | Also |
| --- | --- | --- | --- | --- |
| sudden | 600, from silence to 300/s | 463 (600) | 1.29 | |
| stuck-quarter | 1,600 at 300/s; a quarter wait at a gap | **2,122** (550) | 1.11 (1.35) | Catch-up p99 1.62 s (2.5) |
| pile-up | 1,000 at 300/s; 9,000 messages parked | **913** (600) | 1.30 | Catch-up p99 1.27 s (2) |
| return | 60 at 300/s; one owed 180,000 messages | 265 | 1.20 | Catch-up 17.2 s (20) |
| landing | 150 at 300/s; 60 away for four minutes | 799 (1,500) | 1.12 | Catch-up p99 33.7 and 24.2 s (60); **88 sends refused** |
| long-split | 10 at 300/s, split for five minutes | **7,422** (3,000) | 1.45 | Catch-up p99 16 s (20) |
| split | 200 at 30/s, partitions | 1,696 | 0.254 | Catch-up p99 1.85 and 4.06 s (10) |
| returning-author | 30 at 300/s; the busiest offline for 60 s | **1,692** (1,000) | 1.31 | |
| blackout | 100 at 30/s; all lose power | 639 | 0.238 | Catch-up p99 1.44 s (5) |
| disks | 60 at 30/s; lost and full disks | 410 | 0.214 | 21 sends refused |
| forgetful | 200 at 100/s that keep little | 1,737 | 0.519 | Drain p99 8.7 s (15); **3 false reports of a gap** |
| dead-relay | 3 that meet through a relay | 856 | 0.026 | Catch-up 1.24 s (10) |
| pair | 2, with one author | 121 (300) | 1.18 | |
| bot | 12, with one heavy author | 1,864 (2,000) | 3.14 | |
| thin | 30 at 30/s on 0.38 Mbit/s | 1,040 (1,300) | 0.181 | |
| weak-nat | 100 at 100/s, thin uplinks, symmetric NAT | **2,060** (1,000) | 0.499 | |
| starved | 100 at 300/s, overloaded | | 0.553 | 870 sends refused; all others arrive |
| jitter | 30 at 300/s, much jitter | 1,196 (1,500) | 1.11 | |
| slow-disk | 40 at 300/s, syncs of 120 ms | **1,286** (1,000) | 1.12 | |
| large | 60 at 300/s, 1% over 16 KB | | 4.27 | **230 sends refused**, which is over 1% |
| paste | 8; one pastes 7 MB | 15,663 (20,000) | 4.59 | Wait p50 7,684 ms (12,000) |
| trickle | 50 in 50 slow channels | 760 (800) | 0.090 (0.1) | |
| idle | 1,000 in 128 near-silent channels | 625 (2,000) | 0.26 kbit/s (0.35) | |
| night | 1,200, a third asleep | 1,532 (2,000) | 0.87 kbit/s (1) | Catch-up p99 6.6 s (10) |

`harsh`, `flash`, `everyday`, `herd`, `storm`, `field`, `servers`, `headroom` and `kestrel` have not been run at full size on this code.

#### Networks that it was not tuned to

Simulated: `lab/worlds FAMILY run ./skein-lab 9100 100`. The score is the p99 over what a network's distances allow, for 100 drawn networks with capacity to spare.

| Family | Median (1.0) | p90 (1.8) | Over 2 | At ee477e0 |
| --- | --- | --- | --- | --- |
| `channels`, 20 to 3,000 members | **1.38** | **4.79** | 28 | 1.49, 8.91, 35 |
| `groups`, 2 to 16 members | 0.85 | 1.41 | 3 | 1.01, 2.00, 9 |

#### Cost at each rate

Simulated, 500 members: `lab/rates ./skein-lab 81`.

| Messages a second | 1 | 3 | 10 | 30 | 100 | 300 |
| --- | --- | --- | --- | --- | --- | --- |
| Upload, kbit/s | 8 (9) | 24 (27) | **86** (85) | 168 (190) | **467** (460) | **1,199** (1,050) |
| Packets a second | 5 (5) | 12 (14) | 34 (35) | 68 (70) | **139** (135) | **234** (215) |
| The median second's p99, ms (400) | 356 | 352 | 352 | 360 | 319 | 319 |

## At c643660, before backlogs and bursts were mended

### The main job

Simulated, at 18af7fb: 20,000 members at 300 messages a second, with restarts, and the carrier killed at 10 s and 20 s. Seed 81 is of e410ed9.

```sh
go run ./cmd/skein-lab sim scenarios/peak.toml --seed 101 --json   # about 5 minutes on 8 cores
```

| | Target | Seeds 81 / 101 / 102 | ee477e0, seed 81 |
| --- | --- | --- | --- |
| Wait p50, ms | | 306 / 301 / 304 | 307 |
| Wait p99, ms | 400 | **403** / 396 / **427** | 423 |
| Wait p99.9, ms | 700 | 489 / 478 / 514 | 522 |
| Confirmed p99, ms | 1,000 | 831 / 834 / 836 | 821 |
| Catch-up p99, s | 1.5 | **1.61 / 1.59 / 1.67** | 1.64 |
| Mean upload, Mbit/s | 1.05 | **1.19 / 1.21 / 1.21** | 1.12 |
| Most upload, Mbit/s | 5 | **5.29** / 4.84 / 4.83 | 4.82 |
| Packets a second | 215 | 211 / 214 / **215.4** | 239 |

`rush.toml` adds a partition of 12 s that heals. Its last run at full size was of 5f2259e, on seed 81: a p99 of **922 ms** (700), on 1.34 Mbit/s (1.4), and the side that was cut off caught up in **12 s** (8).
That run takes 45 GB, and about 18 minutes on a busy machine.

### Other scenarios

Simulated, one run each: `skein-lab sim scenarios/NAME.toml --seed 3 --json`. The commit is 0be1674. `stuck-quarter` is seed 42 at 07f6173, and `weak-nat` and `slow-disk` are from shortly before.
Small scenarios can differ by a factor of two or more between seeds.

| Scenario | Members and load | Wait p99, ms | Mean upload, Mbit/s | Also |
| --- | --- | --- | --- | --- |
| sudden | 600, from silence to 300/s | 365 (600) | 1.25 | |
| stuck-quarter | 1,600 at 300/s; a quarter wait at a gap | 535 (550) | | |
| pile-up | 1,000 at 300/s; 9,000 messages parked | **895** (600) | 1.32 | Catch-up p99 1.46 s (2) |
| return | 60 at 300/s; one owed 180,000 messages | 267 | 1.21 | Catch-up 15.7 s (20) |
| landing | 150 at 300/s; 60 away for four minutes | **7,537** (1,500) | 1.13 | Catch-up p99 32 and 33 s (60); **474 sends refused** |
| long-split | 10 at 300/s, split for five minutes | 526 (3,000) | 1.46 | Catch-up p99 16.5 s (20) |
| split | 200 at 30/s, partitions | 441 | 0.253 | Catch-up p99 2.1 and 2.9 s (10) |
| returning-author | 30 at 300/s; the busiest offline for 60 s | 649 (1,000) | 1.36 | |
| blackout | 100 at 30/s; all lose power | 805 | 0.238 | Catch-up p99 1.81 s (5) |
| disks | 60 at 30/s; lost and full disks | 418 | 0.228 | 19 sends refused |
| dead-relay | 3 that meet through a relay | 664 | 0.026 | Catch-up 3.1 s (10) |
| pair | 2, with one author | 100 (300) | 1.22 | |
| bot | 12, with one heavy author | 1,225 (2,000) | 2.33 | |
| thin | 30 at 30/s on 0.38 Mbit/s | 1,290 (1,300) | 0.191 | |
| weak-nat | 100 at 100/s, thin uplinks, symmetric NAT | **1,184** (1,000) | 0.512 | |
| starved | 100 at 300/s, overloaded | | 0.881 | 158 sends refused; all others arrive |
| jitter | 30 at 300/s, much jitter | 1,217 (1,500) | 1.13 | |
| slow-disk | 40 at 300/s, syncs of 120 ms | **1,360** (1,000) | 1.11 | |
| large | 60 at 300/s, 1% over 16 KB | **1,532** (1,500) | 4.76 | |
| paste | 8; one pastes 7 MB | 15,270 (20,000) | 5.10 | Wait p50 7,406 ms (12,000) |
| trickle | 50 in 50 slow channels | 745 (800) | 0.087 (0.1) | |
| idle | 1,000 in 128 near-silent channels | 715 (2,000) | 0.25 kbit/s (0.35) | |
| night | 1,200, a third asleep | 1,405 (2,000) | 0.88 kbit/s (1) | Catch-up p99 4.7 s (10) |

`forgetful` meets its targets on 5 of seeds 210 to 217, with no false report of a gap. On the other three the drain is **over 15 s**.
`harsh`, `flash`, `everyday`, `herd`, `storm`, `field`, `servers`, `headroom` and `kestrel` have not been run at full size on this code.

#### Networks that it was not tuned to

Simulated: `lab/worlds FAMILY run ./skein-lab 9200 COUNT`. The score is the p99 over what a network's distances allow, for drawn networks with capacity to spare.

| Family | Commit | Median (1.0) | p90 (1.8) | Over 2 |
| --- | --- | --- | --- | --- |
| 40 of `quick`, 20 to 400 members | e3eebc6 | **1.55** | **3.56** | 12, and one refuses 9 sends |
| 100 of `groups`, 2 to 16 members | 18af7fb | 0.86 | **1.86** | 8 |

#### Cost at each rate

Simulated, 500 members, at 0be1674: `lab/rates ./skein-lab 3`.

| Messages a second | 1 | 3 | 10 | 30 | 100 | 300 |
| --- | --- | --- | --- | --- | --- | --- |
| Upload, kbit/s | 7 (9) | 20 (27) | **89** (85) | 170 (190) | 444 (460) | **1,152** (1,050) |
| Packets a second | 3 (5) | 8 (14) | 29 (35) | 68 (70) | 134 (135) | **226** (215) |
| The median second's p99, ms (400) | 360 | 377 | 377 | 344 | 352 | 319 |
