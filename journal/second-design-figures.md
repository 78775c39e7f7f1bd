# What the rewrite gained and lost

The control layer was rewritten after the release, cbd3bc4. [docs/performance.md](../docs/performance.md) has the second design's figures, of 95b9b87.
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
