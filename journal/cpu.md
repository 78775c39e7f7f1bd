# CPU on real processes

**Problem.** A delivery cost 183-195 µs, against a target of 100. The first design ended at 114-129 on an idle machine, and
[the second](#after-the-second-design) costs more, so the target is still missed. Figures are real and from 32-core AMD EPYC virtual machines, unless marked simulated.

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

## After the second design

The bar was 0.7 of cbd3bc4's CPU a delivery. **It is missed: the ratio is 1.26 to 1.30** on `fifty.toml` cut to 20 s, and 1.16 on
the whole 60 s, where the start of the burst counts for less. Each pair ran at the same time, on a machine that others kept 72 to 96% busy.

| Three pairs of 20 s | cbd3bc4 | `20306b8` |
| --- | --- | --- |
| CPU s a million | 174 / 169 / 163 | 227 / 213 / 207 |
| Packets a second | 269 / 272 / 269 | 388 / 375 / 389 |
| Most memory of a node, MB | 17.6 / 17.6 / 17.6 | 19.4 / 19.4 / 19.8 |

The budget, in µs a delivery, is from `perf record -F 499 -g` over 15 s of steady sending, with each sample put in one row by its stack.
The machine's speed differed between the two pairs, so compare only within one.

| | cbd3bc4 | Before, `c04b41e` | cbd3bc4 | After, `20306b8` |
| --- | --- | --- | --- | --- |
| Packets a second | 272 | 343 | 267 | 370 |
| The runtime's scheduler, and waking | 12.4 | 14.3 | 18.1 | 23.4 |
| Our own code | 13.1 | 21.2 | 20.7 | 40.9 |
| Sending, and the cipher | 9.2 | 10.1 | 11.4 | 14.5 |
| The lab's receiving and app | 7.7 | 7.8 | 11.5 | 12.4 |
| Signature checks | 22.3 | 21.4 | 28.5 | 29.3 |
| Syncs and writes | 11.2 | 14.0 | 16.4 | 19.5 |
| The runtime's monitor, which each of those wakes | 7.1 | 7.6 | 11.1 | 13.9 |
| Parsing, coding, signing, the collector and the rest | 8.0 | 9.9 | 10.3 | 11.8 |
| All | 91 | 106 | 128 | 166 |

The first four costs follow the packets, and a packet costs about the same in both versions: 47 µs in the first pair, and 69 against 74
in the second. So most of the loss is the number of packets. No function of ours takes 1 µs by itself. A node switches threads about 400 times
a second, 160 of them the monitor's. With no cost for packets at all, the other four rows would still be 0.58 of cbd3bc4's whole. So the
bar needs fewer packets *and* fewer bundles, and both of those cost wait.

I had expected hashing and the key cache to matter. Each change was measured by itself, and the losers were not committed:

| Change | Measured | Kept |
| --- | --- | --- |
| Hash a bundle in place | `BenchmarkParse`: 17 KB allocated against 25, in the same time | Yes |
| List a query's IDs on the stack | Removes what had been 16% of all allocations, by count | Yes |
| Halve the cache of parsed bundles | Mean memory 19.7 against 21.0 MB, run together with the two above | Yes |
| A plain map of unpacked keys, for the library's LRU | `BenchmarkVerify`: 11 allocations against 73, in the same time | No |
| Ring the alarm 3 ms late, so that a packet often comes first | 134 against 136 CPU s a million, on an overloaded machine | No |
| Write and sync without telling the scheduler | 113 against 136, in the same run | No: a slow disk would stall the host app |

Half of all allocated bytes are the tables that the signature library makes for each batch, which its API cannot reuse.

Memory is 10.5 MB of mapped program and C library, 2 MB of the runtime's tables, and a heap with 2 MB alive that Go lets grow to 4. The program
has grown by 1.4 MB, which is about the difference from cbd3bc4. Over the whole 60 s, at a load of 80 to 250, the largest node took 20.4 and 22.6 MB
in two runs, against cbd3bc4's 19.6 and 19.8. So the bar of 20 MB is not shown to hold.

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
