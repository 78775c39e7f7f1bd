# Which bytes of a delivery cost no wait?

The peak uploaded 1.2 Mbit/s against a bar of 1.05, and its p99 had no room to grow. All figures are simulated. Counters were compiled in for the
purpose, and the options that lost were trials behind switches, which were not committed. "The peak" is `peak.toml` at 2,000 members, for 10 to 15 s, with
restarts and no kill of the carrier. Runs of one seed share their traffic, so bytes compare to about 0.5%. A p99 compares to about 10 ms.

## The budget at the peak

A bundle has 23 messages and 4,828 bytes. Seven pieces rebuild it, and a member sends 14.2. Measured at c643660, on seed 1.

| Bytes of one delivery | | Bytes of one delivery | |
| --- | --- | --- | --- |
| Payload | 95 | Parity in plain pieces, and relays' further copies | 205 |
| Signature | 64 | IP and UDP | 17 |
| Author's key | 32 | The link's header, tag and stamps | 16 |
| Nonce, length and deps | 9 | Each piece's ID, size and index | 16 |
| The bundle's 6.4 cites | 6 | Keys and signatures of stripes | 6 |
| Its publisher and signature | 4 | Requests, answers, hand-overs and upkeep | 10 |
| **The bundle** | **210** | **All** | **about 480** |

So copies are the one large item. The upload had risen since ee477e0 mostly by choice: a stripe's first hops send 3.9 copies for each relay at 20,000 members,
not 2.5, which is 2.5% ([peak-budget.md](peak-budget.md)). The rest is not separated.

## What was free

A member asks for as much parity as its loss calls for, and it measured that loss over 500 to 1,000 packets. It also followed a rise sooner than a fall. Two
points of error halve or double the bundles that are short, so the noise cost both bytes and wait.

| Each added to the one above | Upload, Mbit/s, seeds 2 and 3 | p99, ms | Packets a second |
| --- | --- | --- | --- |
| Before | 1.187, 1.172 | 359, 365 | 211, 214 |
| The loss of 4,000 to 8,000 packets, within four points of the recent one, and followed equally both ways | 1.158, 1.150 | 341, 354 | 207, 208 |
| A relay counts on its own stripe | 1.146, 1.142 | 346, 346 | 205, 209 |

Holding the long measure within four points of the recent one followed a change of network too slowly: a server whose loss had ended came to carry on 6 seeds of 12, not 9.
It now starts afresh when the two differ by four standard deviations.

| Other changes | Where | Without | With |
| --- | --- | --- | --- |
| A lone message is pushed without its ID and length | `rates` at 10 a second, with the above: kbit/s | 88 | 84 |
| A stream of six bundles a second, not ten, needs no watched links | `everyday.toml` at 1,600, with two pushes and an offer: summaries a second | 3.4 | 2.3 |
| A parent gets more bundles under heavy loss before it is passed over | `harsh.toml` at 600: packets a second | 368 | 337 |
| An answer that only overtook the missing stripes counts as needless | `weak-nat.toml`, seeds 21 to 28: p99 in ms | 1,287 | 1,140 |

In `weak-nat.toml` the phones behind symmetric NATs had asked for 40 to 70% of the bundles. Their pieces were waiting in full parents' queues, and an answer goes
ahead of those. So every request seemed needed, and the wait before the next one shrank. An ordinary second now has a p99 of about 670 ms, and the first five
seconds decide the run's.

### Together

At c145584, which has the same day's other changes too. `rates` is seed 3, and a miss is in bold.

| Messages a second | 1 | 3 | 10 | 30 | 100 | 300 |
| --- | --- | --- | --- | --- | --- | --- |
| 500 members, at 5471921: kbit/s, packets | 6, 3 | 20, 8 | **88**, 29 | 171, 68 | 445, 134 | **1,153, 228** |
| 500 members | 6, 3 | 18, 8 | 81, 29 | 164, 66 | 435, 131 | **1,128, 220** |
| 2,000 members | **10, 9** | 24, 13 | **101, 36** | 176, 52 | 460, 118 | **1,164**, 202 |

| | c643660 | c145584 |
| --- | --- | --- |
| `everyday.toml` at 5,000, seed 3: kbit/s, packets, p99 in ms | 79, 42.8, 482 | 75, 43.0, 479 |
| `weak-nat.toml`, seeds 41 to 48: geometric mean of the p99, and of the median second's | 1,260, 836 | 1,154, 655 |

The saving in summaries does not show in that count of `everyday`'s packets, and we did not find out why. From seed 9200, 60 groups scored 0.96 at 5471921 and 0.95 afterwards, and 40 quick
worlds 1.79 and 1.70. Both differences are within the noise.

## What trades against the wait

Nearly every setting lies on one slope, of 4 to 8 ms of p99 for 1% of the bytes. Seed 1, before the changes above.

| Option | p99, ms | Upload | Packets a second |
| --- | --- | --- | --- |
| None | 358 | 1.161 | 209 |
| 1.5% of the bundles may be short, not 0.9% | 373 | 1.109 | 199 |
| 3% | 398 | 1.050 | 191 |
| 3%, and requests go sooner and to two neighbours at once | 392-398 | 1.067-1.090 | 195-198 |
| 0.7 times the copies in a stripe's first hops | 376 | 1.135 | 207 |
| An eighth as many needless requests | 367 | 1.154 | 208 |
| Six pieces | 364 | 1.164 | 194 |
| Eight pieces | 343 | 1.165 | 228 |

Sooner requests do not help, since a bundle is mostly whole 55 ms after its first piece, and a round trip takes 80 more. Eight pieces are the one cheap way to a
shorter wait, and miss the bar for packets.

| Elsewhere | Result | Kept |
| --- | --- | --- |
| Parity for only 0.3 of the loss, where it comes in outages of 300 ms: `field.toml` at 300, as an oracle | 10% fewer bytes; p50 258 to 273 ms, and p99 1,708 to 1,749 | No. It needs a measure of the loss between outages. |
| Up to 22 pieces, not 16: `harsh.toml` at 600 | 10% more bytes, and a median 22 and 121 ms longer | No |
| At most 0.7% of small bundles are short, not 2%: 30 messages a second | 8% more bytes and 6% more packets, for 10 ms | No. It would miss the bar for packets. |
| A public phone gives fewer slots to others while it feeds symmetric ones: `weak-nat.toml` | 1,611 to 1,243 ms on the four seeds tuned on, and 1,140 to 1,211 on eight fresh ones | No |

## An ordinary day

`everyday.toml` at 5,000 members and c643660, for each member and second. Pushes are 2.0 copies of a message, and 5% of the messages are asked for.

| | Pushes | Offers | Requests and answers | Summaries | Orders | Pings, walks and the rest | All |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Packets | 20.2 | 7.8 | 5.4 | 3.0 | 2.7 | 5.8 | 44.9 |
| kbit | 58.4 | 4.8 | 10.6 | 2.7 | 1.6 | 7.1 | 85.3 |

Without its ID one copy of every message is still 27 kbit/s. The bar of 60 therefore leaves under two copies for everything, and is missed.

| Option, at 1,600 or 2,000 members | Result | Kept |
| --- | --- | --- |
| Offers wait half a round trip, or a whole one, to share packets | 2.4 or 3.8 fewer packets, and a p99 of 517 or 539 ms against 500 | No |
| Three ties and not four, where turns are taken | 11% fewer bytes, and 390 ms against 339 | No |
| Up to three packets one way cause no test of a standing link | 0.4 to 1.4 fewer packets | No: dead parents would stay for up to 68 s |

## Not built

These are by arithmetic.

| Option | Saves | Against it |
| --- | --- | --- |
| Short names for keys that recent bundles had | 1% at 20,000 members, where few authors repeat; 8-9% at 50 to 500 | A member that has restarted lacks the keys, and those are over 1% of the pairs. Each piece would need a tail with the keys, for such members alone: about 300 lines. |
| A short label for the ID in most pieces | 1.6% | Pieces would have to be held until one names their bundle |
| Short cites in a pushed message | 16% at 10 a second | Only a cite that the neighbour itself has pushed is sure to be known there, which leaves 4-8% |
| Parity that also covers the bundle before | About 5% at an equal wait | A second code, and pieces that are of no use until that bundle is whole |
