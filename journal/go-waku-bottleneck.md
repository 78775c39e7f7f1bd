# go-waku's real bottleneck

Every figure on this page was measured by the project's founders before Skein had any code, on real go-waku
nodes (commit 84a4b1be) on one shared 32-core machine, with a network namespace for each node. None was
repeated here, except that [the gossipsub comparison](gossipsub-comparison.md) checks its stand-in against
the relay figures.

## The guess

An outside reading of go-waku named two limits: a history query copies and sorts the whole message list and
then scans it for the cursor, and there is no causal order or gap repair.

The first was true of version 0.0.1, and left the code in June 2022. The store has been SQL since, and the
cursor is an indexed look-up. The second is true of the order. Of repair it is partly true: gossipsub offers
the last 3 s of messages again, and an app may start a verifier that polls a store every 60 s.

## What was found: catch-up, in two layers

A member that was away for 10 minutes at 300 messages/s needs 180,000 messages.

| Network | As shipped | With the query corrected |
| --- | --- | --- |
| Loopback | 580, 598 and 679 s | 3.9, 3.8 and 3.7 s |
| 90 ms round trip, TCP with BBR | 845 s | 211 s |
| 90 ms and 15% loss, QUIC | 1,379 s | 748 s |
| 90 ms and 15% loss, TCP with BBR | stopped at 1,500 s with 165,100 | 1,014 s |
| 90 ms and 15% loss, TCP with CUBIC | stopped with 84,400 | stopped with 109,000 |

**The top layer is a slip.** The query orders by one column and the indexes are on another, so SQLite fetches
every remaining row of the range to return a page of 100. Catch-up is quadratic: 18,000 messages took 3 s, and
ten times as many took 200 times as long. 99.4% of the server's CPU was in SQLite's step call, mostly reading
rows at random, not comparing them. So the reading had the effect right and the cause wrong. Two lines correct it.

**The layer beneath is the design.** A request needs the cursor of the reply before it, and a page holds at most
100 messages. So 180,000 messages cost 1,800 round trips: by calculation 162 s at 90 ms, whatever the server
does. Under loss the best transport fetched 240 messages/s. The channel grows by 300, so the member never
catches up. An app could page several time ranges at once; that was not measured.

## What is not the bottleneck: live relay in a small channel

With 50 nodes, 300 messages/s of 100 bytes, 15% loss and a 90 ms round trip:

| Transport | Delivered | p50 / p99 | Replies before their parent | Bytes a delivery | CPU s a million |
| --- | --- | --- | --- | --- | --- |
| TCP with BBR | 100% | 238 / 465 ms | 5.5% | 1,710 | 307 |
| QUIC | 100% | 0.56 / 2.6-3.5 s | 9% | 1,400 | 370 |
| TCP with CUBIC | 99.8-99.9% | 7.4 / 24-27 s | 11% | 1,250 | 210 |

The congestion controller decides. CUBIC and the QUIC library's Reno take random loss for congestion; with CUBIC
the windows fell to 1-3 packets, the queues to peers overflowed, and messages vanished with no error. BBR largely
ignores such loss, and makes the relay a real rival. It is still dear: a delivery takes about four whole copies
and 8 to 11 advertised IDs. And replies overtake their questions on every transport, also with no loss.

## What followed for Skein

| Finding | Decision |
| --- | --- |
| A page costs the rest of the history | IDs start with a height, so the index grows at its end and a query costs what it returns |
| One page a round trip | Catch-up keeps many requests in flight, to several neighbours |
| Loss-based congestion control collapses | One UDP socket, with Skein's own repair and pacing |
| Four copies and many IDs a delivery | Bundles, and coded stripes of them in a busy channel |
| No order, and silent drops | A message cites its author's heads, and every gap is seen and repaired |

It also fixed the rivals to beat: TCP with BBR for live traffic, and the corrected query over QUIC for catch-up.
Beating the shipped query or CUBIC would prove little.
