# The packets that are not messages

At three messages a second, two thirds of a phone's packets were upkeep, and `night.toml` missed its bar by a tenth. All figures
are simulated. Counters were compiled in for the purpose: each packet under its first frame, or under the function that sent it.
Work on spreading landed meanwhile, so the totals include it, and only the comparisons of single changes are this page's own.

## A channel in use

Packets a second for each member. Before is `fc5be2d` at 300 members on seed 1. After is `c093e46` at 500, on seeds 11 and 12.

| Messages a second | 1, before | 1, after | 3, before | 3, after | 10, before | 10, after |
| --- | --- | --- | --- | --- | --- | --- |
| Pushes | 4.1 | 4.3, 2.7 | 12.9 | 9.9, 8.6 | 45.1 | 32.8, 27.4 |
| Summaries | 1.6 | 1.2, 0.8 | 4.6 | 1.2, 0.8 | 4.0 | 0.6, 0.7 |
| Walks, handshakes and orders | 0 | 0.2, 0.2 | 14.5 | 0.3, 0.3 | 14.6 | under 0.6 |
| Pings, keep-alives and the rest | 0.5 | 0.5, 0.5 | 6.9 | 0.5, 0.5 | 14.8 | under 1.1 |
| All | 6.2 | **6.1, 4.2** | 38.9 | **11.9, 10.1** | 74.5 | **34.5, 29.0** |
| The bar | | 5 | | 14 | | 35 |
| kbit/s over the minute (bars: 9, 27, 85) | 12 | 12.0, 7.3 | 57 | 27.0, 22.6 | 144 | 94.7, 76.6 |

The seeds differ mostly in how many messages they draw. Walks and orders went because such a stream no longer builds links for
stripes. What is left is about three copies of each message, and those alone take nearly all of the bar for bytes.

At 2,000 members, on seed 11 for 30 s, the three rates cost 10.8, 18.1 and 38.1 packets, and 15, 37 and 106 kbit/s. **That misses every bar.**
Such a channel keeps about 30 links standing, which cost 2 to 3 packets a second in keep-alives, pings and orders.

| Change | Where | Without | With |
| --- | --- | --- | --- |
| A member that follows a stream watches nobody (`211d44f`) | Summaries at 1 a second, 250 members, second half | 1.6 | 0.2 to 0.6; 1.1 if the stream began slowly |
| | Summaries at 3 a second | 4.5 | 1.8 |
| A quiet link may carry a few packets one way (`68bda88`, `5f2259e`) | Nudges and nods at 1 a second | 0.78 | 0.34 |
| A keep-alive ends a relay's silence, which may last 68 s and not 24 (`68bda88`) | Pings and pongs at 1 a second, about 2,000 members | 1.7 | 0.9 |
| The ends of a tie take turns in the last hops (`c093e46`) | 10 a second, 2,000 members: packets, kbit/s, p99 in ms | 44, 99, 271 | 36, 84, 343 |

The first has a price. A follower that misses a conversation's last message hears of it after up to 5 s, and not 0.6. With outages
of 200 ms at one message a second, the p99 on three seeds went from 1,073, 1,110 and 1,065 ms to 1,151, 1,130 and 1,061, and the p99.9 from
1.7, 1.9 and 1.9 s to 2.7, 2.2 and 1.8. It was 1,323 and 3.9 s on the first seed before a loss made a member watch for 48 bundles.

Without and with these changes, `worlds groups` (60 from 8000) scored 1.02 and 1.00, and `worlds quick` (24 from 8000) 1.74 and 1.82.
The second is within the noise of so few worlds, but is no proof of no loss.
At 300 members `field.toml` had the same p99, and `split.toml` caught up in 2.2, 3.7 and 8.7 s against 2.1, 1.6 and 7.0.

## A night

All of `night.toml` on seed 1, in bit/s. The counts leave out what batches save.

| | Before | At `68bda88` |
| --- | --- | --- |
| Nudges and nods | 219 | 249 |
| Pings and pongs | 144 | 40 |
| Registrations | 100 | 69 |
| Hellos, welcomes, calls and revivals | 201 | 164 |
| Summaries, notices and Sync | 225 | 182 |
| Keep-alives | 62 | 63 |
| Messages, and the rest | 169 | 167 |
| The report's mean | 1,105 | **924** |

Near the end the report gave 904, 852 and 851 on seeds 1 to 3, under the bar of 1,000 and twice the goal. The worst channel's p99 was 1.6, 1.3 and 1.8 s.
The catch-up's p99 was 10.7, 4.4 and 4.5 s against a bar of 10. These tails are noisy: the run in the table had 2.3 s and 4.0 s.

Two fifths of the registrations had one cause. At the sixth try of each dead link the node asked its introducers whether it had
moved, though other neighbours had answered a moment before. For the same reason the pings could find nothing that nudges would not.

| By itself, at 500 phones for 15 minutes, mean of three seeds | bit/s | Kept |
| --- | --- | --- |
| None | 853 | |
| No registration if a nod or an echo has just come | 825 | Yes |
| Seven nudges and two pings, not five and four | 837 | As nudges throughout, while the address holds |
| No ping after a welcome, since the greeting proves the link | 845 | Yes |
| Every surplus link stays dormant | 841 | No: 1% is not worth the memory |
| All that was kept, on later code | 848 to 781 | |

## What lost

These were trials behind switches, and were not committed.

| Option | Result |
| --- | --- |
| A keep-alive spares a peer its check while neighbours vanish | No saving, and a p99 of 6.4 s on the one seed tried |
| Peers that are no anchor are checked every fourth round, not every second | 3% fewer bytes, and a p99 of 6.6 s |
| Taking turns in a channel of 250, which has about 3.5 ties and no head start | 11% fewer pushes, and a p99 of 431 ms in place of 349 |
| Taking turns in place of two pushes and an offer, in `everyday.toml` at 5,000 | 346 ms, 38 packets and 94 kbit/s, against 518, 41 and 78. Bytes miss their bar by more, so offers stay. |
| Ties by loss where stripe links stand too | 41.5 packets in place of 44. Added to turns, 34 in place of 36, for a p99 of 373 ms. |
| Watching one or two neighbours in a fast stream | No shorter waits in the five worlds where that was suspected |

## Wrong guesses

- **"A link that was just heard can wait 10 s."** With the top uploaders killed at six messages a second, dead hubs stayed in place, and
  the p99 was 1,390 ms on four seeds. With a test after four unanswered packets it is 820.
- **"Summaries in a stream only show losses."** They also told a member at a gap that it was behind. Without them it blamed the carrier.
  Such a member now watches many neighbours (`1f40949`).
- **"Nobody waits for a settled group's dial."** A member of a pair that restarts does. If its four hellos were lost, it was alone until the next
  round of keep-alives. A group with no link now dials in full (`41f5260`).

## Not tried

- Letting the standing links of a large channel lie dormant. They are most of its excess at low rates.
- Receipts and their queries were 1% of the packets at the peak and in `trickle.toml`, and were left alone.
