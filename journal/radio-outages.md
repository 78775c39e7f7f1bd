# Why is a channel slow when the radio drops out for a moment?

Over a third of the drawn worlds lose their packets in outages of 50 or 200 ms, and not one by one. They were half of those with a stretch over 2, and they were slow in
every second, with no fault and no full uplink. All figures are simulated. A score is the geometric mean of the stretch, over the first 24 such worlds of up to 110 members
from seed 300. Differences under 0.08 are noise.

## How we found the causes

Parity does not help here, since one outage takes all the pieces of a bundle. So about one bundle in six is asked for, and repair sets the p99.
Counters timed each step of a repair. In world 400, with a round trip of 80 ms:

| Step | Median | p99 | Why |
| --- | --- | --- | --- |
| From a bundle's first piece to the request | 165 ms | 440 | The wait was learnt from needless requests only. Parents that had repaired a bundle themselves sent late pieces, so it grew to two round trips. |
| From a cite of a lost bundle to the request | 82 | 143 | The same |
| From that request to the bundle | 323 | 1,137 | The median took two rounds |

The two rounds were a surprise. A log of one member's requests showed that its second request always went to the same neighbour, which was the carrier. Nobody else had
those bundles. The carrier's own radio had dropped all three copies of every seed, which leave within 30 ms.

## Each change by itself

| Change | Score | Kept |
| --- | --- | --- |
| None | 2.11 | |
| A request that was needed shortens the wait as much as a needless one lengthens it | 1.98 | Yes |
| The wait is at most a quarter of a round trip | 2.02 | No: the row above does as much with no constant |
| A bundle cites the last six of its stream | 1.95 | Three, which scored the same beside the other changes |
| The crew feeds symmetric phones on any uplink, and not only over 20 Mbit/s | 2.02 | Yes: it deletes a condition |
| Each first seed is acknowledged, and sent again up to twice | 2.01 | In another form: see below |
| Four times the budget for retries, and no move to the queue after a poor answer | 2.00 | No: beside the others, 1.72 with and 1.69 or 1.70 without |
| That, two neighbours for every request, and a retry after 1.15 round trips | 1.99 | No: a second world then refused sends |
| **All that was kept** | **1.67** | |

The bytes of a delivery rose by 1%.

## Acknowledging seeds

| Design | Result |
| --- | --- |
| Queue a second copy of each first seed, to leave after a round trip unless an ack withdraws it | It needs no state. But a carrier with a full uplink gets its acks late, and then sends everything twice. World 387 went from 1.0 to 3.1, and 64 mixed worlds scored 1.69. |
| Acknowledge every piece, and send the rest again if fewer than K are acknowledged | 1.60 on those 64, from 1.77. Small groups sent 10% more packets. |
| **Acknowledge the first four pieces, and seed again only if no ack comes** | An outage takes all or nothing, so one ack says as much. Groups send 3% more packets. |

This is not "seed once, with acks". A piece that waits a round trip for its second copy is later than one that a relay cuts from the rebuilt bundle. So copies stay wherever the uplink has room.
Holding seeds to half of the proven uplink, with no acks, took 24 thin worlds from 2.07 to 2.16.

## What lost

These were trials behind switches, and were not committed.

| Tried | Result |
| --- | --- |
| A carrier that hears no authors stops beating, so that its standby covers its outage | 48 worlds: 1.87 without, 1.85 with, and 1.87 if covering is never counted as a mistake |
| Pieces are worth relaying for 1.2 s, and not 0.6 | 1.76 against 1.72 |

## What is left

A round of repair still fails about 40% of the time: the neighbour lacks the bundle too, or one of the two radios is out. A member delivers nothing while any bundle is missing, so
the p99 of a delivery is up to twice that of an arrival. These worlds keep a stretch of about 1.35 in an ordinary second.
