# CPU on real processes

**Problem.** A delivery cost 183-195 µs, against a target of 100. The first design ended at 114-129 on an idle machine, and
[the second](#after-the-second-design) costs more. [The third round](#the-third-round) won back 3 to 7%, so the target is still missed. Figures are real and from 32-core AMD EPYC virtual machines, unless marked simulated.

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

## The third round

The bar was 0.7 of ee477e0's CPU a delivery, and the goal 0.4. **Both are missed: the ratio of medians is 0.97 on `fifty.toml` and 0.93 on `peak-small.toml`.**
That gain came with the protocol's fewer packets, and none of it from the driver. `skein node` on a machine with many cores did reach 0.73.

The whole scenarios, seed 1, in turn on an otherwise idle machine. No promise was broken.

| | ee477e0 | `2fed0a5` |
| --- | --- | --- |
| `fifty.toml`, CPU s a million | 140 / 138 / 142 | 140 / 136 / 135 |
| Wait p99, ms | 266 / 279 / 267 | 247 / 246 / 244 |
| Packets a second | 294-295 | 256-257 |
| Most memory, MB | 19.4 / 19.4 / 19.6 | 19.3 / 19.4 / 19.1 |
| `peak-small.toml`, CPU s a million | 144 / 138 / 133 | 126 / 132 / 128 |
| Wait p99, ms | 588 / 717 / 633 | 303 / 295 / 321 |
| Packets a second | 289-290 | 240-242 |
| Most memory, MB | 20.7 / 20.4 / 20.4 | 19.8 / 20.2 / 19.8 |

One run of each version lasted to the end of its `settle`, although the judge found everything delivered and confirmed. The cause was not found.

### The budget

In µs a delivery, from `perf record -F 999 -g` over 12 s of steady sending in `fifty.toml`, on a busy machine. The two profiles were taken
at different loads, so compare their shares more than their sums. The second still had the late alarm and `GOGC=70`. The last column is arithmetic.

| | Before, `fc5be2d` | After, `edee75e` | Least, at 11 bundles a second |
| --- | --- | --- | --- |
| Signature checks | 27.8 | 25.5 | 15: the same code with warm caches |
| The engine's own code, and the driver | 23.3 | 20.9 | Not known. No function takes 1%. |
| Waking for packets and timers, and the scheduler | 19.3 | 16.7 | 5: three wake-ups a bundle |
| Syncs | 16.1 | 14.7 | 9: one a bundle, and none for sends |
| The runtime's monitor thread | 11.8 | 10.3 | 0 |
| Sending | 10.8 | 8.8 | 4: ten packets a bundle |
| Writes, and other calls on files | 6.7 | 5.8 | 2: one a bundle |
| The collector | 2.8 | 5.5 | 1 |
| Parsing and hashing | 2.1 | 2.1 | 2 |
| The cipher | 2.0 | 1.6 | 1 |
| Erasure coding | 1.0 | 0.8 | 1 |
| Signing, growing stacks and the rest | 2.2 | 1.6 | 1 |
| The lab's socket and app | 12.4 | 10.5 | 10 |
| All | 138 | 125 | Over 50 |

So the limit is nearer 50 µs than 30. **The cost follows wake-ups, not packets.** A relay that does nothing else takes 75-100 µs for a packet that wakes
it, and about 8 µs for each further one. I had expected packets to cause most wake-ups. Of a node's 424 thread switches a second they and the timers cause 130.
Its 20 syncs wait 78 times, and hand the scheduler over 20 times. The monitor thread makes 184, about two thirds of them because a call on a file woke it.
That is why a quarter fewer packets, in short runs, saved only 4 to 5%.

### What was kept

The lab runs a phone with `GOMAXPROCS=1`, which hid the largest cost of a real one. With 8, `fifty.toml` took 176-186 µs against 123-130.
The monitor then polls all through each sync, and each hand-over between goroutines wakes a thread that finds nothing to do.

Twelve real `skein node` processes on loopback took 300 posts a second over HTTP, each with a reader on its stream, and then 10,240 posts at once.
Bundles are 25 ms apart there, so a delivery costs three times what it does in the lab. Three runs each, on 32 otherwise idle cores:

| `31ca4f1` with `GOMAXPROCS` | µs a delivery | Switches a second | Posts a second, in the burst | Delivered a second |
| --- | --- | --- | --- | --- |
| 32 | 409-440 | 1,730-1,790 | 10,300-11,500 | 1,580-1,680 |
| **2** | 336-358 | 1,570-1,580 | 12,500-14,100 | 1,600-1,670 |
| 1 | 291-323 | 1,100-1,120 | 3,000-3,400 | 1,130-1,400 |

So package `frugal` sets 2 in `skein` and in package `mobile`. In turn with ee477e0, `6ae7ffd` then took 336 / 310 / 322 µs against 473 / 403 / 443, with a p99 of 32-33 ms
against 30-32. It still had the late alarm. It delivered the burst at 1,770-1,830 a second against 2,020-2,030, a loss that the rows above show at any setting.
A Go app owns its runtime, so it gets this gain only by setting the same. Nothing was measured on a phone.

**Memory** had passed its limit of 20 MB. Of that, 11.5 MB is the mapped program, and only 1 MB of the heap is alive, which Go lets grow to 4.

| `GOGC`, in `fifty.toml` | 300 | 100 | 75 | 50 |
| --- | --- | --- | --- | --- |
| Most memory, MB | 27.6-28.0 | 19.9-20.0 | 18.8-19.2 | 18.3-18.6 |
| µs a delivery, run together | 136 / 127 / 132 | 134 / 128 / 134 | 134 / 130 / 135 | 138 / 129 / 139 |

At 70 the collector's share of the profile doubled, so `frugal` sets 80, in the lab's phones too. The first column also shows that less garbage could save about 1% at most.

### What lost

Figures are for steady sending in `fifty.toml`, with the variants run at the same time.

| Option | Measured | Why not |
| --- | --- | --- |
| Sync on a thread that the scheduler takes to be in one endless system call, and write without telling it (`5304e92`) | 114-118 µs against 127-128. With 8 threads, 145-151 against 176-186. | A write to a disk that hangs would stop the host app at its next collection. It also links to the runtime's private functions. |
| The same, with the writes on that thread too, which is safe | 187 against 183, in one run of 20 members | Each of 70 writes a second then costs two switches |
| Sync and write in place, without telling the scheduler | 111-117 against 127-128 | The first row's risk, for each sync. It bounds what any such scheme can gain. |
| `RWF_NOWAIT`, to write only when that cannot block | ext4 refuses it | |
| Zero the files ahead, and `fdatasync` | 1 to 5% less in four pairs, and 0 to 3% over the whole run, on a busy machine | A file's size would no longer show what was written |
| Ring the alarm up to 4 ms late, and let a packet do its work (`3db039e`) | Half as many rings, and 0.5 to 4.9% less in six pairs. A second's median p99 rose from 241 to 251 ms, on average. | The wait must not grow |
| Up to 12 ms late | 1 to 7% less | The same |
| Take packets every 6 ms, imitated in the lab's socket | 121-124 against 123-130, and p50 202-217 ms against 174-181 | The same |
| One term for each author in a batch of signatures (`5304e92`) | µs a message with 5 / 50 / 200 / 3,000 authors: 10.1 / 14.2 / 14.3 / 20.1 against 14.4 / 14.7 / 15.9 / 19.9 | It gains only with few authors, and replaces the library's check with our own |
| A verifier that uses AVX-512 | Not measured: the one Go module that I knew of could not be had | No phone would gain |

**Batches on the socket** gain nothing. A relay on loopback, with `GOMAXPROCS=1`, answered each packet of 700 bytes with one, in bursts every 4 ms.
In µs a packet, over three runs with the variants together, on a busy machine:

| Packets in a burst | 1 | 2 | 8 |
| --- | --- | --- | --- |
| **One raw call a packet, as in `internal/net/udp`** | 76-102 | 44-55 | 17-19 |
| Raw `recvmmsg` and `sendmmsg` | 83-102 | 47-55 | 17 |
| `golang.org/x/net/ipv4`, `ReadBatch` and `WriteBatch` | 178-215 | 89-105 | 30-32 |

The library's calls are announced to the scheduler, so they wake the monitor. A node in the lab takes about two packets for each wake-up.

### What is left

All but the signatures follows the number of bundles and sends, so a longer gap is the one large saving, and it costs wait.
The disk's third of the cost could be cut safely by making the commit do all writing, on one thread outside the scheduler. That was not built: a full disk
would then show only at the sync, which changes the store's handling of errors.

## Raw calls, a second time

4edb455 built the first row of "What lost" again, for the processes that package `frugal` sets up. A busy node took about a tenth less CPU, on a loaded machine; no alternating run confirmed it.
It needed a second change, 3118d10, since with the monitor asleep a flood of packets kept the app from running. e3eebc6 took both back. `frugal` also applies in `mobile`, so a disk that hangs would
stop all of that process's Go code. And 300 lines with a private function of the runtime would still not have reached the bar. Writing zeros ahead was tried again too (c914bdb), and lost again.

Oracles on `slow-disk.toml` (simulated, seeds 1 to 3) show what its bar of 1,000 ms needs:

| Given for free | p99, ms |
| --- | --- |
| Nothing | 1,320-1,430 |
| The log and the outbox in one sync | 1,110-1,210 |
| Sealing a segment, the directory's sync and the neighbours' file | 963-973 |
| Both | 730-740 |

[slow-commits.md](slow-commits.md) says what was done about that.

## Fewer writes and syncs

**The bar of 0.7 is still missed: the ratio of medians is 0.99 on `fifty.toml` and 0.91 on `peak-small.toml`.** The whole scenarios, seed 1, in turn on an otherwise idle machine. No promise was broken.

| | ee477e0 | `cd26fdd` |
| --- | --- | --- |
| `fifty.toml`, CPU s a million | 144 / 137 / 142 | 140 / 140 / 142 |
| Wait p99, ms | 267 / 278 / 272 | 253 / 248 / 246 |
| `peak-small.toml`, CPU s a million | 146 / 144 / 135 | 131 / 134 / 128 |
| Wait p99, ms | 762 / 462 / 584 | 310 / 306 / 299 |

Over half of a node's wake-ups come from the disk, so I expected a commit that does all its writing at once to save much of the CPU. Two oracles show that it cannot.
They drop the work outright, so they are unsafe and were not committed. Each ran in turn with `5471921`, three times, on `fifty.toml` cut to 30 s and an otherwise idle machine.

| | CPU s a million | `5471921` | Ratio of medians |
| --- | --- | --- | --- |
| ee477e0 | 148 / 155 / 156 | 156 / 154 / 158 | 0.99 |
| One write for each bundle or send: no second copy, spare, marks, confirmations or `ID.sent`, and no look at a synced file's name | 143 / 148 / 147 | 155 / 154 / 149 | 0.95 |
| The same, and no sync for sends, as if the outbox were part of the log | 149 / 146 / 140 | 159 / 155 / 150 | 0.94 |

The steps of the first oracle ran together, three times, on a machine at a load of 100 to 190:

| Dropped, each on top of the last | CPU s a million |
| --- | --- |
| Nothing | 122 / 131 / 133 |
| The writes of a confirmation | 122 / 130 / 133 |
| `ID.sent`, and an entry's second copy | 118 / 130 / 131 |
| The marks, the spare, and the look at the name | 117 / 119 / 122 |

Only the first two steps could be had without finding less damage, by writing later and in one call. They are worth 1 to 2%, which is within the noise, so they were not built.
What remains is one sync for each bundle, which the app waits for. By `perf`, signatures are 23% of a node, syncs 10%, polling 9%, sending 8%, the runtime's monitor 8% and writes 4%.
