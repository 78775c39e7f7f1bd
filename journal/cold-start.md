# The cold start of a burst

A channel of under 1,500 members has no crew and no stripe links while it is silent. After the control layer was rewritten, five
stories on load failed on most seeds, and all in the first seconds of a stream. All figures are simulated. Those of stories are
from `go test ./lab/sim -run NAME -seed-offset N`, with a private build that logged the figure which the story bounds.

## How we looked

We counted, for each half second, the packets of each kind of frame, the bundles published, and the state of each stuck member's lowest gaps.
Everybody had blamed the solo messages that authors flood before there is a crew. That was only one of four causes, and not the greatest.

## Stripes over links that do not exist

The carrier was elected within 0.3 s, and at once published bundles of 24 KB as stripes. The links that stripes need took 1.5 s to form.
Nobody got 8 stripes, so all asked the one holder, which served them a few pieces each in turn. One bundle took over 3 s. Authors' own
small bundles were pushed in the striped code too, as a dozen packets each.

Now bundles travel whole until the publisher's links stand, and the carrier keeps them under 5 KB meanwhile (18e8188).

| Offsets 0-3 | Before | After | Bound |
| --- | --- | --- | --- |
| Overload: messages read by the slowest | 4,790 / 6,076 / 5,654 / 893 | 5,026 / 5,379 / 5,730 / 4,828 | over 3,500 |
| Four busy channels: p99, ms | 2,031 / 1,601 / 1,359 / 1,372 | 1,441 / 1,228 / 1,404 / 1,085 | 2,000 |
| A quiet channel beside an overloaded one: p99, ms | 1,183 / 569 / 1,009 / 1,241 | 534 / 636 / 505 / 413 | 600 |

- With the small bundles at the usual gap, `jitter.toml` carried only 120 of 300 messages a second. A capped bundle is now followed after a quarter of a gap.
- Flooding for longer on thin uplinks lost. On eight seeds of `thin.toml` the median p99 went from 1.8 s to 2.7 s at 72 hops' time, and to 3.4 s at 144. With no stripes at all the channel collapsed.

## Queues that members share

Sixty members stand behind six queues that pass 12,000 packets a second in all. One solo message costs about 330. The floods died
out, each member saw 30 of the 300 messages a second, and so nobody found the channel busy for 2 s. About 700 solos were then fetched
with a request and an answer each. Answers were 15% of the packets.

| Seconds until all has arrived, offsets 0-3 (bound 30) | |
| --- | --- |
| With whole bundles alone (offsets 0-2) | 32.6 / 35.5 / 32.2 |
| **All five changes below** | 18.4 / 18.8 / 20.5 / 19.3 |
| Without: a loss of 40% makes 18 messages a second busy, and holds solos back (and so without the next) | 37.9 / 33.5 / 27.7 / 27.8 |
| Without: at that loss, members stand for election a third as quickly | over 40 / 29.4 / 23.1 / 22.9 |
| Without: a link's window is refilled only a packet's worth at a time | 34.4 / 23.2 / 29.2 / 22.1 |
| Without: searches wait while history arrives | 19.9 / 27.1 / 23.2 / 27.8 |
| Without: a bundle that was slow to come is offered over the ties (offsets 0-2) | 23.1 / 21.7 / 29.2 |

None of these acts in a channel that is not congested, except the window's.

What lost:

| Tried | Result |
| --- | --- |
| Ration solos in any busy channel with no crew | 29 / 37 / 24 s. An earlier form took a light world's p99 from 758 to 2,916 ms. |
| That, and call a channel busy after 8 messages | A third of the solos, but 33 / 25 / 28 s even with no searches. One run had 39 rosters in a second. |
| Give summaries, orders, notices and searches the lowest class | 27-38 s. The network's queue was full, and the scheduler's order made no difference. |
| Plan stripes at most every 0.7 s on a limited uplink | 23 / 18 / 19 / 22 s: nothing |
| Queue live gaps that lie among queued history | Nothing |
| Drop four hand-overs in five, or stop spreading what the carrier lacks | Worse or no better |

Our wrong guess was that fewer solos would be enough. With 270 of them in place of 700, the channel still took 22 to 38 s.

## A line that slows as its links multiply

In the story of weak uplinks, twelve lines fall from 10 to 0.4 Mbit/s as the stream starts. Each such member then makes 40 links behind a full queue.
Its old proof said that the line could carry what it was sending, so all of them passed as calibrated, and showed no queue. They outvoted
the four old links, and the rate was never cut. A new link is now calibrated on a fast line only if another has lately shown it clear.
The first form went by time alone, left links uncalibrated after silence, and cost `peak.toml` at 2,000 members 8 to 31 ms of p99 on three seeds. Now 100 KB must have gone too, and
the p99 is 348 and 340 ms, against 348 and 343 without the rule.

The story passed on 5 of 11 offsets before, and passes on 9 of 11. In the failures that we traced, a weak member is elected before it knows that it is weak. It leaves
bundles that only it holds, and its own messages wait for those. These did not cure that:

| Tried | Result on two such offsets |
| --- | --- |
| A limited server declines sooner those who hold no piece | p99 2.3 and 2.6 s, against a bound of 0.6 |
| It serves each bundle to one asker at a time | 0.60 and 2.5 s |
| A limited uplink grants 55-65% in place of 80% | Both still failed, and `thin.toml` was no better |

Whole bundles had a side effect. Lines that had fallen to 1.5 Mbit/s were no longer overloaded at the start, so they kept their old proof and went on relaying.
The trains did meet a queue, but it was too short to tell from a radio's stall. A queue behind a train now counts at once, if it shows under half the proven rate. The weak members' upload, as a share of the
strong ones' (bound 33%, offsets 0-6), went from 35 / 22 / 41 / 48 / 39 / 42 / 32 to 27 / 20 / 22 / 41 / 31 / 18 / 29.
Believing every such queue took the quiet channel beside four busy ones from 300 to 1,057 ms on one seed.

## What is left

| p99 in ms, seeds 1-3 | Before | After | Bar |
| --- | --- | --- | --- |
| `thin.toml` | 2,392 / 1,597 / 1,916 | 2,097 / 1,413 / 1,970 | 1,300 |
| `jitter.toml` | 1,560 / 1,658 / 2,973 | 1,740 / 1,265 / 2,105 | 1,500 |
| `weak-nat.toml` | 3,620 / 11,796 / 2,711 | 6,356 / 4,227 / 3,702 | 1,000 |

These differences are within the spread between seeds. On thin lines the change from floods to stripes still costs 3 to 4 s, in which walks, handshakes
and orders share the line with the stream.
