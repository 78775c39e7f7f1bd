# What brings the peak's p99 under 400 ms?

**A second tier of relays and a quicker change of carrier took it from 443 to 376 ms,** at 20,000 members on seed 70913, which we had not tuned on.
Upload stayed at 1.39 Mbit/s, and packets at 226 a second. The 443 is from a day earlier, so other changes lie between the two runs.

A piece had taken 3.6 hops to reach a relay, and [more siblings had not helped](peak-budget.md). All figures are simulated, one run each, unless marked as modelled.

## A model first

A full run takes an hour of CPU. So we first modelled one colour's relays with their delays, losses and uplinks, and no faults. It gives a whole bundle a median age of 220 ms, where the simulator had 219.

| Modelled, 20,000 members | Wait p50 / p99, ms | Copies for each relay |
| --- | --- | --- |
| As it was | 303 / 365 | 3.2 |
| 20 siblings for all | 289 / 349 | 3.7 |
| The seeds are the nearest of 24 relays | 293 / 354 | 3.3 |
| One relay in 13 is a *trunk*: near, with 40 siblings and no other children | 292 / 348 | 4.0 |
| That, and the seeds are trunks | 272 / 326 | 4.7 |
| **The same with 30 siblings** | 275 / 332 | 3.7 |
| The same with one trunk in 40, and 40 siblings | 275 / 334 | 3.3 |
| A server seeds 200 | 199 / 247 | 4.2 |

So it matters that the seeds are near and wide, and hardly how many trunks there are or how they are linked. The model also left 80 ms of the 443 unexplained, which sent us to the slowest messages.

## What we built

A relay becomes a trunk if it is the nearest of its siblings and none of them is one. It asks the mesh for more siblings, and sheds its other children. That needs no new kind of link.
The crew finds trunks by a walk that starts at a relay of the colour. The earlier trial of wide seeds had kept their children, and had not chosen near ones.

`peak.toml` at 5,000 members for 14 s, with the carrier killed once:

| | Seed | p50 / p99, ms | Mbit/s | Packets |
| --- | --- | --- | --- | --- |
| Before | 1 | 295 / 418 | 1.30 | 217 |
| Trunks that always send to all their siblings | 1 | 273 / 399 | 1.49 | 240 |
| **Fewer trunks, within one budget of copies** | 1 | 274 / 394 | 1.35 | 222 |
| And the first three cures below | 2 | 267 / 387 | 1.32 | 220 |
| **And the last two** | 2 | 266 / 359 | 1.34 | 222 |

## The slowest hundredth

We logged each message that took over 160 ms to be packed. These were not measured one by one.

| Cause | Share of the messages | Cure |
| --- | --- | --- |
| All three copies of a hand-over were lost | 0.4% | Four copies, from 1,000 members |
| A stream's second bundle waited 150 ms, as a light stream's would | 0.7% | No wait once 4.4 kB are pooled |
| A dismissed standby was not told, missed its beats, and published 14 kB again | It slowed a second of the stream | The last crew is told first too |
| A standby covered 110 ms after a death | 0.5-0.9% with the next | Beats 10 ms apart, not 15 |
| Its first bundle repeated most of the dead carrier's last, since a late copy renewed a message's age | | The age is that of the first copy |

Closer beats make a false cover likelier when a real carrier pauses for 60 ms. That costs one repeated bundle, and the standby's patience doubles from its second mistake.
