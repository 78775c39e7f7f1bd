# Relaying by capacity

All figures are simulated, one seed each. "Peak at N" is `peak.toml` with `--participants N` and 7 to 14 s of sending.
The scheduler, the carrier and repair were being rewritten at the same time, so only rows of one table can be compared.
[docs/spreading.md](../docs/spreading.md) describes the result, and [stripes.md](stripes.md) the first design. [peak-budget.md](peak-budget.md) has a later, measured budget, and the constants that it changed.

## The problem

In the first design every member relayed, whatever its uplink, and a member had at most 64 links. So a weak phone held up
its children, a server could feed no more than a phone, and only the carrier could stripe, up to 7,424 bytes. The same channel
that had a p99 of 430 ms on even phones had 3 s on uneven ones behind NAT.

## The budget of a delivery at the peak

The totals are measured, at 20,000 members and 020eb4a. The parts are estimated from counts of frames by kind. A message takes about 215 bytes in a bundle: 98 of payload, 64 of
signature, 32 of key, and the rest in nonce, deps and cites.

| Bytes | Now |
| --- | --- |
| The message | 215 |
| Parity: 13.6 stripes ordered for 8, and a relay's further copies | 165 |
| Headers of IP, UDP, link and piece, on 14 packets a bundle | 51 |
| Keys and signatures of stripes | 5 |
| Orders, pings, walks, summaries, repair, hand-over | 13 |
| All, against 495 in the first design | 449 |

| Median wait | ms |
| --- | --- |
| Two syncs, and the hand-over (from the scenario's figures) | 50 |
| Half the gap between bundles | 38 |
| From the carrier to a whole bundle: 3.6 hops among relays and one more (measured) | 225 |
| All (measured) | 319 |

Parity is the one large item that relaying controls, and it trades against the p99. Peak at 2,000, by the price of a request:

| `askCost` | Bundles asked for | p99, ms | Upload, Mbit/s |
| --- | --- | --- | --- |
| 200,000 | 3.3% | 488 | 0.96 |
| 450,000 | 1.6% | 419 | 1.01 |
| 3,000,000 | 0.9% | 369 | 1.12 |

We took 900,000. No setting gives both 400 ms and 0.95 Mbit/s. That needs smaller messages, or a request that costs
one round trip where it now costs about two.

## Inside a colour: a flood, or trees

Peak at 3,000, 7 s.

| Design | p50 / p99, ms | Upload | Packets/s |
| --- | --- | --- | --- |
| A flood, with a hop limit that each receiver steers to 2.4 copies (3de68ec) | 264 / 441 | 1.025 | 223 |
| Two parents, and a head start of 0.5 copies (60ef6a6) | 297 / 494 | 1.055 | 245 |
| Two parents, 1.2 | 284 / 571 | 1.042 | 245 |
| One parent, 1.5 | 278 / 457 | 1.001 | 231 |
| The same with 20 siblings in place of 12 | 273 / 444 | 1.007 | 238 |

We expected trees to win, and they do not. Near the root a relay has only one neighbour that is a level above it, so its
second parent is a hop late. Each change of publisher also leaves the trees wrong for a second.

We kept **one parent and a head start of 2 copies**, which at 2,000 members gave 265 / 401 on 1.027 where 1.5 gave 275 / 419 on 1.012.
It is about as quick as the flood, has no controller, and lacks the flood's cliff: the hop limit was tuned to three seeds, and a bundle that got
one reached only 57% of the relays, with a median of 250 to 450 ms in place of 160.

## What each change gains

| Change | Where | Before | After |
| --- | --- | --- | --- |
| Half the members retire, once uplinks are measured in silence. It came with the new scheduler. | Peak at 1,000: p50, upload | 270 ms, 1.18 | 249 ms, 1.13 |
| Planning for a surge of 2 and not 3.5 | Peak at 2,000: p50, the busiest second | 275 ms, 4.5 Mbit/s | 250 ms, 6.5 Mbit/s |
| Parents say how much may be ordered | `weak-nat`: steps of walks a second | 43 | 8 |
| The carrier is spared requests | Peak at 2,000: p99 | 612 ms | 421 ms |
| Ties, and pushes until a member is fed | 16 drawn worlds: median stretch | 2.1 | 1.8 |
| A burst's first messages are offered as well as pushed | 12 worlds, first 4 s: mean stretch | 2.1 | 1.75 |
| A lone seed goes to all its siblings, and leaves return when relays are full | `large`: bundles asked for, p50 | 17%, 858 ms | 5%, 348 ms |
| Children weigh a parent's uplink | 120 phones: upload of the 40 weak ones | 183 kbit/s | 130 kbit/s |
| A heavy stream gets more relays | `headroom` at 1,700, 5 s: p99 | 1,384 ms | 1,139 ms |
| Its seeds take 60% of the carrier's room, not 80% | `headroom` at 1,700, 6 s: p99 | 1,892 ms | 1,034 ms |
| `SetMetered` | 40 phones at 200 messages/s: upload | 775 kbit/s | 13 kbit/s |

A smaller surge is quicker, since fewer and nearer members relay. But a relay with 50 children fills its allowance in every heavy second, so
we took 2.5, and grants stop at 68% of the allowance.

## Whole bundles

The first design drew copies by lot, 1.1 of them in a large channel. On the few links of a channel that had been silent, 30% of messages
then had to be asked for. Four ties brought that to 6%, and the stretch of a world with 710 members at 11 messages a second from 1.65 to 0.77.

`everyday.toml` at 4,500 members, 25 s:

| Ties that push / all ties | Head start | p99, ms | Upload | Packets/s |
| --- | --- | --- | --- | --- |
| 2 / 4 | 0.3 | 474 | 0.100 | 68 |
| **2 / 3** | 0.3 | 504 | 0.094 | 61 |
| **2 / 3** | 0.15 | 582 | 0.089 | 58 |
| 1 / 3 | 0.6 | 551 | 0.101 | 71 |

We took a head start of 0.25. None comes near 0.06 Mbit/s and 35 packets. One copy of a message is 375 bytes on the wire, and offers, requests,
summaries and upkeep add 400.

## Wrong guesses

- **"A third seed is free if it goes as a spare frame."** It emptied the carrier's allowance, so that the next bundle lost its second seed. Copies now go by rates.
- **"Count only fresh bundles in the stream's rate."** In an overload none is fresh, so the rate read low and relays granted more. `large.toml` collapsed.
- **"One shared credit of 48 is plenty."** With many authors striping large messages at once, honest stripes were turned away.
- **"A phone behind NAT should link only to public members while it is idle."** At 90% NAT, 14 hubs had 40 links each, and could not send even one copy of a burst to each.
- **"More pushes will shorten a cold start."** Eight in place of four gave a stretch of 2.2 against 2.1.

## Not built

- **One signature over a Merkle root.** A relay checks only its own stripe, so it saves no check, and the proof adds 64 bytes or more to each signed piece.
- **K by size.** By arithmetic, 4 of 8 beats 8 of 13 only under 930 bytes, and by about 5%. The carrier makes small bundles rare instead.
- **A short label for the ID in a piece.** It would save 3% at the peak. Repair would have to hold pieces that it cannot yet ask about.
- **Stripe links in smaller silent channels.** They would cure the cold start, which is most of the worlds' p99, and cost 1 to 2 kbit/s for each channel all day.
