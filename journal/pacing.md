# Pacing and overload

## A slow uplink

A fixed allowance of 4.4 Mbit/s is wrong for a phone with 1. Its queue fills, every stripe that it relays is late,
and causal order makes its neighbours wait. Loss cannot be the signal, because phones lose 10 to 20% at any rate.
So a node cuts its allowance when most of its links report a queue on the way out, and stops relaying if too little
is left (afc02ce).

Simulated, 300 messages a second, uplinks drawn from 0.5 to 6 Mbit/s. With a fixed allowance, 150 members had a
p99 wait of 11.5 s. With the cut, 100 members had 0.9 s, and 0.73 s at 77303a0. The sizes differ because the first
kind of run took too long to repeat, so this shows the direction and not a ratio.

A machine that is short of CPU shows the same queue. So the first cut is forgotten quickly, at 8% a second, and only
repeated cuts slow the probing to 1%.

## A fast uplink

The same allowance held a server on a LAN to 3 Mbit/s of history. Raising it on any refusal of history pushed
phones' upload to 5.75 Mbit/s in `backlog.toml`, where the aim is 5. It now rises only after 1.5 s in which history that
had to wait was 40% of all that was sent: 4.5 Mbit/s there, and 51 on the LAN, where the newcomer's signature checks set
the limit. In a herd it overshoots a 10 Mbit/s uplink for a second or two before the first cut.

## Collapse

A channel that was late for any reason got later. Authors whose messages did not come back in time published them
alone. A solo message costs each member several times a carried one, and adds a head that every later message must
cite. That made more messages late.

Three changes went in together (8acfb1a), so their shares are not known:

- A busy channel takes about 50 solo messages a second. The odds of a turn fall with the cube of the observed
  rate, so that the total depends only on the fourth root of the number of waiting authors.
- An author has a window of messages with the crew, which halves when one is overdue.
- A message inside a packed bundle is not fetched alone.

| Simulated | Before | After |
| --- | --- | --- |
| 32 slow phones (1.5 ms a signature), a partition and a restart of all: p99 wait | 25.4 s | 4.5 s |
| The same: requests | 997,000 | 75,000 |
| 6 members at 1,000 messages a second for 8 s: median wait | 11.7 s | 0.8 s |
| 32 phones that need 105% of a core: packets a second each | 618 | 346 |
| The same: median wait | 8.4 s | 8.5 s |

The last row is as it must be: the work does not fit. The excess now waits in outboxes.

## What it costs, and what it does not do

Patience with a slow crew is also patience with a false one, which can now delay an author for several seconds.
`Send` fails only when the outbox is full, at 10,000 messages, so an overloaded channel with many authors is late
for a long time before anyone is refused. The channels of one node share the allowance in the order in which
they ask; none has a share of its own, and no run has measured one channel starving another.
