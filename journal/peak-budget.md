# Where a delivery's milliseconds and bytes go at the peak

All figures are simulated, from `peak.toml`, on seed 1 unless another is named. The parts come from counters that were compiled
in for the purpose: packets by their first frame, and each bundle's age when a member gets its own stripe and when it has all.
One run's carrier may be 10 ms nearer than another's, so a difference under 10 ms between two runs says little.

## The result

At the full 20,000 members and 30 s. The bars are 400 ms, 700 ms, 0.95 Mbit/s, 215 packets a second and 1.5 s.

| Code | Seed | p50 / p99 / p99.9, ms | Upload, Mbit/s (max) | Packets/s | Catch-up p99, s |
| --- | --- | --- | --- | --- | --- |
| Before (10e5248) | 1 | 309 / 436 / 537 | 1.10 (4.98) | 242 | 1.71 |
| A draft of a4d6aa0, with the same constants | 1 | 300 / 410 / 488 | 1.13 (4.80) | 243 | 1.70 |
| After (a4d6aa0) | 2 | 306 / 416 / 496 | 1.15 (4.67) | 246 | 1.65 |
| After (a4d6aa0) | 3 | 304 / 430 / 506 | 1.11 (4.76) | 242 | 1.65 |

On seed 1 the p99 is 26 ms shorter, for 3% more bytes. It still misses 400 ms, and the bars for bytes, packets and catch-up are missed as before.

## Milliseconds

| Part | Before, at 5,000 | After, at 20,000 |
| --- | --- | --- |
| Two syncs, the hand-over and half a gap (the rest of the median) | 99 | 96 |
| From the carrier to a relay, median | 120, in 2.9 hops | 144, in 3.6 hops |
| From there to a whole bundle | 64 | 60 |
| A whole bundle's age: median, p99 | 184, 252 | 204, 268 |
| Bundles that had to be asked for, and their median age | 0.39%, 360 | 0.28%, 356 |

A hop takes 40 ms. By the scenario's figures 34 of them are the network's, and the rest is waiting behind other copies.

An ordinary second at 20,000 had a p99 of 385 to 409 ms, and now has 360 to 393. The whole run's is higher because two things share its slowest 1%:

- **A dead carrier.** The standby publishes 130 ms after the kill. The two seconds around it have a p99 of 440 to 480 ms (before: 440 to 520).
- **Requests.** A bundle that is asked for comes 150 ms late, and holds up the two behind it.

## Bytes and packets

| For each member | Bytes a message, before (5,000) | After (20,000) | Packets a bundle, before | After |
| --- | --- | --- | --- | --- |
| Plain stripes; the message itself is 210 bytes | 396 | 405 | 13.2 | 14.0 |
| Signed stripes, among relays | 45 | 55 | 1.3 | 1.7 |
| Requests, answers and pushes | 7 | 12 | 0.3 | 0.4 |
| Orders | 3 | 2 | 1.0 | 0.6 |
| Pings, echoes, walks, notices, summaries | 7 | 7 | 2.2 | 1.9 |

0.95 Mbit/s is 396 bytes a message, and 215 packets are 16.1 a bundle. So the plain stripes alone use up the first, and all stripes nearly
the second. Trimming the upkeep reaches neither. Fewer stripes would, at the price in [relaying.md](relaying.md).

## Each change by itself

At 2,000 members for 9 s, with no carrier killed.

| Change | p99 / p99.9, ms | Upload | Packets/s | Kept |
| --- | --- | --- | --- | --- |
| None | 352 / 464 | 1.085 | 244 | |
| The first wait for a bundle's last pieces is a fifth of a timeout, not half | 344 / 435 | 1.094 | 246 | A quarter |
| `askCost` times 2.5 | 333 / 414 | 1.142 | 251 | Times 1.4 |
| A head start of 3 copies, not 2 | 338 / 450 | 1.117 | 251 | 2.5 |
| A gap of 60 ms, not 75 | 339 / 447 | 1.120 | 288 | No: packets cost CPU |
| Parents, counts and loads change more reluctantly, and pings are half as frequent | 347 / 447 | 1.102 | 239 | Parents and loads |

| Other changes | Where | Without | With | Kept |
| --- | --- | --- | --- | --- |
| A burst leaves in the order of its classes, so siblings go first | 2,000: a relay's median age of its stripe | 116 ms | 112 ms | Yes |
| A new carrier counts its seeds by the stream's rate | 2,000: longest wait of its spare seeds in its first second | Up to 104 ms | None | Yes |
| A relay is planned to have 28 children, not 35 | 20,000: p50, p99, upload | 300, 410, 1.13 | 309, 400, 1.17 | No |
| Grants leave room for the head start | 10,000: p99 | 386 | 383 | No |
| The same, and the seeds have up to 32 siblings (86216ab) | 10,000: hops, a relay's median age, p99 | 3.16, 132, 383 | 2.95, 132, 398 | No |
| A standby's first bundle is cut short | 1,600, three kills in 11 s: p99 | 427 | 428 | No |

The 400 with fewer children is flattered: in that run the carrier had made way before the second kill.

## Three times the rate

`headroom.toml` at 1,650 to 1,700 members, for 5 or 6 s. The bars are 800 ms and 3.2 Mbit/s, with 10 at most.

| Code | p99, ms | Upload (max) |
| --- | --- | --- |
| The first design (cbd3bc4), in which every member relays | 553 | 3.42 (9.4) |
| Before (b563fd6) | 2,826 | 3.11 (11.0) |
| The carrier does not make way | 981 | 3.02 (11.2) |
| The same, and the brake starts twice as high | 905 | 3.04 (10.9) |
| That, and a gap of 37 ms | 958 | 3.06 (12.6) |
| Or the seeds take 85% of the carrier's room | 1,008 | 2.91 (11.5) |
| Or members order for 8% of stripes missing, not 2% | 707 | 3.33 (10.7) |
| Or relays are planned for a surge of 5, not 2.5 | 709 | 3.06 (10.1) |
| After (a4d6aa0) | 678 | 3.40 (10.5) |

There were two faults. A carrier's own bundles raised its round trips from 66 to 101 ms, so it made way for an idle standby in the middle of the burst. Its
cost now goes by the least round trip. And it can afford only about 1.5 seeds of a piece, so that about 8% are lost to everybody, which members did not order for.
What remains of the gap to the first design is mostly the time that leaves take to become relays.

## Wrong guesses

- **"More siblings save a hop."** They save a quarter of one, and sending the copies takes as long. With no room kept for them, the seeds overran their allowance, and the
  p99 at 20,000 was 623 ms. With 22 siblings for every relay it was 409 against 379, at 5,000.
- **"The oldest messages of a failover gain from a short bundle."** The oldest in a standby's pool are mostly in the dead carrier's last bundles, which have not reached it yet.

## The third round

At c127f9f the p99 at 20,000 was 450 ms on seed 81, against 423 at ee477e0. We timed each bundle at each hop, and split the run by seconds.

| Part of the wait, at 20,000 | Median | p99 |
| --- | --- | --- |
| From the author's disk to the carrier's bundle | 74 ms | 144 |
| From there to a relay, by the hops that it took: 1, 2, 3, 4, 5 | 46, 94, 134, 166, 196 | |
| From the carrier to a whole bundle | 219 | 319 |
| The same, for the 0.25% that were asked for | 399 | 1,165 |

Ordinary seconds had a p99 of 385 to 426 ms. Five had 467 to 541: those around the two kills, and one in which long messages made the stream 1.4 times as heavy.
A tenth of the relays got their stripe only at the fifth hop or later, by order and not by the first hops' extra copies.

| Change, by itself | Where | p99 without | With | Upload | Kept |
| --- | --- | --- | --- | --- | --- |
| Beats say what is published, and may be 8 ms apart | 3,000 members, one kill in 14 s | 376 | 356 | The same | Yes. At 20,000 it gave only 450 to 449, since other seconds then filled the 1%. |
| Four unordered copies for each relay, not 2.5 | 20,000, the first 7 s | About 400 | 387 | 2.5% more | Yes, as 0.6 times the logarithm of the relays |
| 20 siblings, not 12 | The same | About 400 | 398 | The same | No |
| A relay grants a fifth fewer slots, so more members relay | 8,000 | 410 | 412 | 1% more | No |
| That, a gap of 58 ms and five pieces | 8,000 | 412 | 396 | 6% more | No: upload misses its bar by more than the wait does |
| No allowance at all, as an oracle | 2,000 | 382 | 386 | | |
| An allowance of 465 kB/s with a burst of 150 kB | 2,000 | 382 | 414 | | No |
| In silence a carrier makes way for one that is 8% better, not 25% | 1,600, eight seeds: its access delay | 10-11 ms | 10-13 | | No |

"About 400" is from the seconds of the full run. The losers were trials behind switches, and were not committed.
With these and the same day's changes to pacing and catching up, seed 81 gave 403 ms at e410ed9. That is far more than the kept rows add up to, and we did not separate the rest.
One likely part is that 1% of the phones had [proved an uplink that they did not have](rate-control.md), and taken too many children.

The bytes did not move. Plain pieces are 88% of them: 12.6 pieces of 763 bytes for a bundle of 5,000. Only less parity would reach 1.05 Mbit/s, and each request that it causes waits 180 ms longer.

## Not tried

- Two tiers of relays. The nearest relays of a colour would feed only other relays, 40 each. By arithmetic that saves over half a hop, about 40 ms, at 20,000. It needs a new kind of link.
- [bytes-of-a-delivery.md](bytes-of-a-delivery.md) has a later budget, and the shorter encodings that were weighed.
