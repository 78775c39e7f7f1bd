# CPU on real processes

**Problem.** A delivery cost 183-195 µs, against a target of 100. It now costs 114-129 on an idle machine, so the
target is still missed. Figures are real and from 32-core AMD EPYC virtual machines, unless marked simulated.

## Result

An otherwise idle machine, seed 1, the two commits in turn. The later one also holds others' changes to pacing and repair.

| | `d280746` | `460655a` |
| --- | --- | --- |
| `fifty.toml`, CPU s a million | 190 / 190 / 195 | 122 / 123 / 129 |
| Wait p99, ms | 233 / 236 / 235 | 273 / 270 / 273 |
| Bytes a delivery | 600-605 | 537-545 |
| `peak-small.toml`, CPU s a million | 190 / 183 / 190 | 118 / 114 / 123 |
| Wait p99, ms | 267 / 291 / 309 | 310 / 348 / 324 |
| Bytes a delivery | 550-551 | 497-498 |

At a load of 25 to 35, `460655a` gave 101 and 90, one run each. **A busy machine flatters the figure**, presumably
because waking an idle virtual CPU is dear. So each comparison below ran its variants at the same time.

## What was kept

`perf` gave signatures 33%, the disk 12%, the runtime's monitor thread 11%, its scheduler 11%, sending 9% and the lab's
receiving 6%. All but the first follow the number of bundles and packets, and not that of messages.

| `fifty.toml` cut to 20 s, load 20 | CPU s a million | Packets/s | Monitor's switches/s | p99, ms |
| --- | --- | --- | --- | --- |
| Before, in a run of its own | 186 | 441 | | 236 |
| curve25519-voi (`9041acf`) | 150 | 437 | 377 | 245 |
| Bundles 90 ms apart, and receipts that ride (`26c0b43`) | 123 | 269 | 297 | 281 |
| A timer file, put back when a deadline goes (`8a7e152`) | 114 | 270 | 170 | 281 |

**Signatures.** `BenchmarkVerify`, in µs a message, with 15 to a bundle:

| | 60 authors, whose keys stay unpacked | 3,000 authors |
| --- | --- | --- |
| ed25519consensus | 35 | 34 |
| **curve25519-voi** | 17 | 24 |
| The same without assembly, as on Arm | 28 | 37 |

So a phone in a large channel probably gains nothing from this. The library's last change is from 2023 and it has no
tags. The former one stays in the tests, which compare both on the encodings where verifiers differ.

**The gap between bundles** trades wait for everything else. Simulated, seed 1:

| Scenario | Gap, ms | p99, ms | Upload, Mbit/s | Packets/s |
| --- | --- | --- | --- | --- |
| fifty, 20 s | 50 / 75 / 100 | 248 / 271 / 296 | 1.43 / 1.33 / 1.28 | 444 / 340 / 293 |
| peak-small, 20 s | 50 / 75 / 100 | 268 / 294 / 334 | 1.32 / 1.23 / 1.18 | 377 / 274 / 226 |
| peak, 20,000 members | 50 / 70 | 437 / 457 | 1.26 / 1.19 | 346 / 259 |

We took 70 ms, and 90 in channels of up to 300, which have fewer hops. Where round trips are short the gap is most of
the wait, so it stays near 50. `peak.toml` thus meets the goal of 1.2 Mbit/s, and moves away from that of 400 ms.
A small channel pays 40 ms of p99 and still misses the CPU target.

**Receipts.** Counting packets by their first frame showed queries and receipts at 22% of `fifty.toml`'s, at a gap of
100 ms, although queries were meant to ride on stripes. I guessed that they waited on the wrong links, and mending
that saved 11 packets of 309. The real cause was that one lost query made each later one to that neighbour count
as a repeat, sent at once and twice. Now it is 268, and the p99 time to confirm has risen from 530 to 790 ms (simulated).

**Timers.** [driver.md](driver.md) says that timers do not matter, because they ring seldom. But each ring also wakes the
monitor thread, which then polls, and the alarm was left set for every bundle that had come meanwhile.

## What was not kept

These were edits of a few lines, measured once beside the unchanged code at a load of 50, and not committed.

| Option | CPU s a million | Why not |
| --- | --- | --- |
| None | 97 | |
| Take packets every 6 ms, imitated in the lab's socket | 93; at 100 members 89 against 97 | There it adds 20 ms of wait. A gap 20 ms longer should save as much, with no second poller. |
| Write without telling the scheduler | 94 | A stalled disk would stall the host app's garbage collector |
| Sync that way too | 88 | The same, for each sync |

The last row bounds what io_uring could gain. That was not built, since Android and containers refuse it and the
sync would need two paths. The kernel's older asynchronous sync only moves the cost to threads that the lab does not count.

| Option | Measured | Why not |
| --- | --- | --- |
| Zero the log ahead, and `fdatasync` | 390 against 476 µs a commit in a loop of its own: about 4% of the whole | It changes what a crash leaves on disk, and doubles the writes. `fdatasync` alone gave 461. |
| Send summaries that are nearly due together | Twice as many summaries (simulated) | The tick runs more often than I thought. Done right it is worth about 1%. |
| 20 neighbours of one's colour, not 12 | p99 404 against 415 ms, at the same bytes (simulated peak, first 9 s) | Not enough for 400 ms with kills, and joining costs more |
| Two neighbours of each other colour | 416 ms, on 4% more bytes | No gain |
| Five stripes to rebuild, not eight | By arithmetic 6% less CPU, for 18% more bytes | Not built. Under 100 messages/s it should halve the packets at about the same bytes. |

A phone in the lab wakes 130-200 times a second for packets. In 15-30% of those the lab only looks at its socket, which
a real phone would not do. The lab was left as it is, so that the figures stay comparable.

## 400 phones on one core

A hundredth of `kestrel.toml`, in ten slices of 400 phones that are each pinned to one core, over loopback. The warm-up
is 60 s and the sending 25 s. Three runs in turn on the idle machine, and no promise broken in any:

| | `d280746` | `460655a` |
| --- | --- | --- |
| Share of the core while sending | 0.57-0.64 | 0.63-0.73 |
| Median slice's packets late by, ms | 11 / 25 / 29 | 5 / 9 / 17 |
| Busy channel's p99, ms | 608 / 1,032 / 1,208 | 446 / 508 / 752 |
| CPU a phone before the sending, ms a second | 0.30-0.43 | 0.38-0.58 |
| Memory a phone, MB | 0.42 | 0.41 |

They fit, but they did before too: an earlier figure of 1.3 cores was with two allowed. The new code
is quicker here and uses **more** CPU, which I had not expected. It is the timer file: at `5a4717c`, three shorter runs each took
0.66-0.76 of the core with it and 0.61-0.66 with the runtime's timers, whose packets were 17-29 ms late against 8-13. It stays,
since a phone has one node in its process. One run on a machine at a load of 175 had a p99 of 8 s. This busy channel has 200
members and so the longer gap, and packets between real machines cost more than loopback's.
