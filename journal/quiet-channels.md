# Upkeep for each peer and each wake

A phone in ten silent channels, with a third of its neighbours frozen, sent 8.1 kbit/s and could wait minutes after a wake.
The bar is 1 kbit/s. Figures are simulated unless marked, on seed 1 of `night.toml` cut to 15 minutes.

## The budget

Each packet was counted under the function that sent it, headers included.

| MB in 13 minutes, 1,200 phones | Before | At `bdd589b` |
| --- | --- | --- |
| Hellos, revivals, welcomes and calls | 321 | 17 |
| Walks | 128 | 2 |
| Pings, nudges, keep-alives and their answers | 108 | 23 |
| The channels' own frames | 63 | 28 |
| Registrations | 15 | 8 |
| Measuring the uplink after a start, which was added meanwhile | | 5 |
| Headers of datagrams that may be shared, three fifths of them for nudges and nods | in the rows above | 50 |
| All | 655 | 133 |

Messages were 1% of it. I had expected keep-alives to lead, as they do in [idle-cost.md](idle-cost.md). They were 1.5%.
Half went on dialling neighbours that were asleep, and would have dialled by themselves on waking.

## Each step

| Added in turn | bit/s | Worst p99 wait, s | Catch-up p50, s | `trickle.toml`, kbit/s |
| --- | --- | --- | --- | --- |
| Before (`b65b1ba`) | 5,250 | 20.5 | 2.5 | 143 |
| Leave lost neighbours alone while an introducer answers | 3,860 | 10.6 | 4.9 | |
| Replace links from rosters that say who is awake, and not by walks | 2,810 | 24.9 | 4.8 | |
| One verdict for each peer, and every peer checked each round while others vanish | 2,550 | 1.4 | 3.6 | |
| Dormant links | 2,140 | 2.2 | 0.6 | 133 |
| Batches; no walks after the first 30 s; no calls on the chance of being public | 1,380 | 1.1 | 0.7 | 120 |
| A push counts as an ack, and crossing notices get no reply | 1,360 | 1.4 | 0.6 | 107 |
| Dial each sleeper in a roster once | 1,190 | 2.0 | 0.6 | 108 |
| Fewer hellos, batched registrations, and one reporter is not two | 1,090 | 1.6 | 0.7 | 107 |
| The last hop to a hub is an offer | | | | 100 |
| Pursue a neighbour that has missed something | 1,120 | 1.3 | 0.7 | |

The last step costs bytes on purpose. Without it a phone that was offline for ten seconds, and did not notice, waited for its
own next check. The first two steps made waits worse, since the needless dials had been hiding how slowly dead links were found.

The whole 45 minutes cost more than the first 15, and showed a cost that the cut had hidden: every 20 minutes one message set off
a new census.

| All of `night.toml` | bit/s | Worst p99 wait, s | Catch-up p50 and p99, s |
| --- | --- | --- | --- |
| Before (`81a86b5`) | 6,260 | 12.7 | 3.1, 8.8 |
| The steps above, without the pursuit | 1,300 | 1.3 | 0.7, 6.8 |
| With it, and no census until a quiet channel has grown | 1,230 | 1.4 | 0.7, 6.5 |
| Peers that are no anchor are checked in every second round | 1,130 | 1.7 | 0.7, 6.8 |
| Two revivals a channel and not three, and seven tries before a link is dead | 1,060 | 1.6 | 0.8, 6.7 |
| Nine tries again (`b58ba26`) | **1,100** | 1.5 | 0.8, 7.1 |

**That misses the bar by a tenth.** With seven tries, 2 of 96 runs of the mesh's test of NATs ended with a link that only one end
had, and with nine none of 192 did. About a quarter of what is left is checking peers, and most of the rest is the 28 links
that each sleep and wake ends and makes. Only peers that do not sleep would lower those, and this scenario has none.

At that commit `idle.toml` sends 254 bit/s. On seeds 1 to 3 `trickle.toml` sends 93-96 kbit/s with a p99 of 705-739 ms, and
`dead-relay.toml` is back within 2 s.

More seeds of the mesh's tests found two faults in these steps. After all introducers restarted, members registered again only
with the one that told them. And a relayed member that had missed a message was not pursued.

`Wake` in 30 channels of three members, real, on loopback, all three nodes together for 10 s: 6,240 packets and 377 KB at
`cbd3bc4`, and 26 packets and 18 KB now.

## One link for all channels

That was the other design, and it was not built. A link is authenticated by one channel's secret, so a shared one needs a proof
for each further channel, and every part's state for each link would have to be split. The budget showed little left for it to
gain. Such a phone has about 16 peers for 20 to 25 links, so most peers share one channel, and its remaining cost is a nudge for each
*peer* and a handshake with each *new* peer. What it would save is the 24 bytes of header and tag on each channel's packet in a batch.
One digest for all channels would save about half of a wake's 18 KB, where peers share many channels.

## What lost

| Option | Result |
| --- | --- |
| A spare link while neighbours vanish (`224cfd7`) | 1,090 against 1,100 bit/s, and no better waits. Removed. |
| Sending a summary after 1.5 round trips, and not 250 ms | `trickle.toml` p99 831, 662 and 782 ms on three seeds, against 844, 754 and 754, for 1% more bytes. Not committed. |
| Ranking a member anew when it wakes, so that anchors are lasting peers | Not built: a member could then anchor to its own dependant, and the anchors would no longer form a tree. Rosters prefer those that are awake and public. |
