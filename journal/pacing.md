# Pacing

How fast may a node send, when loss says nothing? Phones lose 10 to 20% of packets at any rate, so only delay can
be the signal. [overload.md](overload.md) has what a channel does when the load does not fit at all.

All figures are simulated p99 waits in milliseconds. Three figures are seeds 1, 2 and 3. "Stuck" means that pairs
were still lacking 15 to 60 s after the last send.

## The problem

A node allows itself 4.4 Mbit/s. The first remedy for a slower uplink (afc02ce) cut that to 80% of what was sent
whenever a queue showed, and a node that had too little left stopped relaying altogether. That passed every
scenario, because none has an uplink under 2 Mbit/s. These did not pass. Each runs for 12 to 20 s with no kills,
and has quiet channels on the same phones.

| Members, messages/s | Links, Mbit/s | Before (d280746): busy | quiet | Now (02ac987): busy | quiet |
| --- | --- | --- | --- | --- | --- |
| 150, 300 | up 0.3 to 10 | 688 / 423 / 428 | 382 / 236 / 201 | 397 / 425 / 387 | 259 / 239 / 185 |
| 150, 100 | up 0.5 to 2 | stuck | stuck | 1,212 / 1,311 / 1,118 | 495 / 254 / 292 |
| 150, 300 | up 1 to 3 | stuck | stuck | 1,171 / 2,966 / 8,651 | 357 / 284 / 450 |
| 100, 300 and 100; the second is shown | up 2 to 6 | 2,859 / 813 / 543 | 614 / 291 / 309 | 413 / 404 / 401 | 357 / 240 / 311 |
| 60, four channels of 300 | up 10 | stuck | stuck | 643 / 614 / 672 | 212 / 253 / 234 |
| 20, 300: more than fits | up 0.7 to 1 | stuck | stuck | 48 to 104 s | 1,794 / 1,798 / 2,204 |
| 12, three of them fetching a history | up 0.5 to 1 | | 2,679 / 1,176 / 471 | | 280 / 254 / 281 |
| 150, 300 | down 3 | 22,676 / 20,709 / 23,724 | | 1,524 / 1,942 / 1,872 | |

The stuck rows are seed 1 only. The later column also has the changes of overload.md, which alone brought the
second row to 3,367 and left four channels stuck.

## Measuring an uplink

With the true rates at hand, the simulator showed what the blind cut did. It took 2 to 3 s to begin, and ended at
0.6 of the real rate. It kept cutting while bytes that had to be sent held the queue up.

A packet leaves only after all that went before it. So if a stamp waited d, the uplink carried the bytes of any w before
it within w + d. Stripes go out in bursts, so that bound is close, and it needs no packet of its own. The median
estimate is now 0.96 to 1.05 of the real rate, about a second after the load starts (8c79a20).

| What went wrong | Figure | What was done |
| --- | --- | --- |
| Jitter of 100 ms passed for a queue, and nodes cut their rate until the channel was stuck | 557 with the remedy | Take nearly the least of 16 links' delays, less half their spread. A queue delays all links alike. |
| Guessing from the time which stamp an echo was of | Proved up to 2.3 times the real rate; then 1.2 | Number the stamps, in two spare bits |
| A link that came up behind the queue took that for its least delay | A 2.6 Mbit/s carrier believed in 25 | Heed a link only once one of its stamps cannot have queued, or it shows a long queue all the same |
| A full queue drops bytes, which then count as carried | Up to 2.3 times the real rate | Halve w. The first cut is still too mild, and the next corrects it. |
| A carrier hears little from those it sends to | | Echo a long-queued stamp at once, and stamp its links more often |

A queue that many phones share looks the same, and the estimate then falls without end. So it is dropped when
most links queue both ways. That also drops it when every uplink is full, which is the sixth row: the quiet
channel's wait was 877 and 1,139 before. Keeping the estimate, at 0.5 Mbit/s or more and rising by half each second,
gave 1,018 to 1,552 there, but left three of four runs with a shared queue stuck. It was not committed.

## Who carries

This mattered most. What a carrier cannot send, nobody gets, and the crew was chosen by round trip: one of 2.6 Mbit/s
handed over to one of 1.1. Members now tell their neighbours what their uplinks have proved, in five spare bits.

A carrier needs its downlink too. Four copies of 300 messages a second are about 3 Mbit/s. With downlinks of 2 to 10,
one seed waited 22 s behind a carrier that braked and kept its place; it now makes way (f77491c), and that seed waits 801.
When no downlink is enough, the copies must be halved. Three ways, with 3 Mbit/s everywhere:

| Who decides | Wait | |
| --- | --- | --- |
| Authors, when full bundles come far apart | 3,768 / 975 | It took long round trips for a braked carrier: 1,794 became 5,161 there. Made stricter, it gave 5,816 / 6,701. Not committed. |
| Authors, when a message has waited | 12,943 / 13,206 / 10,125 | The standbys' reminders, at four copies each, kept the carrier jammed |
| **The carrier, by a bit in the roster** (02ac987) | 1,524 / 1,942 / 1,872 | The bit must outlast a change of carrier, or each successor chokes in turn |

Holding back a stripe's third copy until the uplink had proved enough gained nothing, and was not committed.

## Sharing among channels

The allowance followed the fastest stream, so four busy channels collapsed on uplinks with room to spare. It now
follows their sum. Each channel may also spend an eighth whatever the others do, and a slow member declines the
orders that do not fit rather than drop stripes at random.

We expected those two to do the work. Taking each out of the finished code shows little:

| Uplinks 1 to 3 | Busy | Quiet |
| --- | --- | --- |
| As built | 1,171 / 2,966 / 8,651 | 357 / 284 / 450 |
| No part of its own | 1,180 / 2,966 / 8,421 | 311 / 452 / 639 |
| Orders declined only by a member with no room at all | 1,389 / 4,588 / 6,275 | 293 / 443 / 336 |

With uplinks of 0.3 to 10, declining by degrees takes 10 to 27 ms off the wait. What a quiet channel needs is a short
queue, and that comes from knowing the rate. Its own part is kept as a bound that holds whatever the load.

## History

A server used to send history at the full allowance until the queue showed. History can wait, so it now starts at
0.5 Mbit/s and keeps within a quarter over what has been proved, and under it while packets queue. Always going
a quarter over kept slow uplinks full for two seconds: 1,294 on seed 1 of the seventh row, against 367. The other half of that row was the
asker's: it sent 2,500 requests a second for 500 answers ([herd.md](herd.md)). The slow start costs a newcomer with one
neighbour about two seconds, measured with real processes on loopback.

On a fast uplink the allowance rises after 1.5 s in which history that had to wait was 40% of all that was sent.
Raising it on any refusal pushed phones' upload to 5.75 Mbit/s in `backlog.toml`, where the aim is 5. This way it was
4.5 there, and 51 on a LAN. The crew of a busy channel never raises it for history.

## What is left

- A quiet channel's crew has sent too little to know its uplinks. If the first carrier of a burst is far too slow,
  seconds pass before it is replaced. That is seed 3 of the third row. A train of padding on appointment would tell; it was not built.
- A link that drops without queueing is not seen.
- With 200 ms of jitter the wait is 983 / 1,102 / 4,342, since jitter still sometimes passes for a jam.
