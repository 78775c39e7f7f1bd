# As many pieces as the loss calls for

Loads that took a quarter to two thirds of an uplink did not flow. `pair.toml` refused 8,778 sends, and `bot.toml`, twelve
members and five messages of 60 KB a second, waited 51 s at the 99th percentile. All figures are simulated unless marked. A score is
the median, the 90th percentile and the geometric mean of the stretch over drawn worlds.

## The causes

| Cause | How we knew |
| --- | --- |
| A publisher sent all 16 stripes of a rate-1/2 code, 2.45 times the bundle with headers, on a network that lost nothing | In the pair, 16 MB were queued for 7 MB of messages |
| The scheduler's estimate of the wait left out frames that a full path held back. With one neighbour nothing slowed the author, and its frames expired. | Reading the code |
| An author alone sent one bundle of 128 messages in a round trip, and a carrier one of 32 KB in a gap of up to 200 ms | With the first two mended, the pair's wait still grew by 0.35 s each second, on a line that was 18% used |
| Only a count of messages made a channel ready for stripes. Five long messages a second never did, so each was offered, and everybody fetched it from its author. | The bot's run had 127 MB of repair for 10 MB of messages |

## Who decides how many pieces

Until now each member ordered 9 to 16 stripes, by its own loss, and the publisher had to send all 16 since it did not know which.

| Option | Verdict |
| --- | --- |
| The publisher leaves out some stripes, and members order as before | A member on a clean network orders 9, and would often lack 2 of them. Not built. |
| Members rank their stripes, and parents send the first few by rank | Saves the members' bytes, and none of the publisher's. Not built. |
| **Members order all 16 and state their loss. The bundle's hash picks the stripe of piece 0, and everybody sends only the first pieces.** | Kept. The publisher covers three quarters of its neighbours, and the others get their last pieces from parents that have rebuilt the bundle. |

The count is a quantile of a negative binomial: enough for all but 0.7% of the bundles. A bundle of 60 KB takes 69 pieces for its 65 on a clean
network, where it took 144, and 90 at 15% loss. A stripe with no parent counts as loss. One whose parent must first rebuild the bundle
counts as half lost, since that parent may be waiting for this member. With standing links, 38 worlds scored:

| | Score | Worst |
| --- | --- | --- |
| Before | 1.17 / 2.07 / 1.26 | 4.42 |
| One missing stripe is forgiven, and late parents count in full | 1.22 / 2.95 / 1.34 | 6.33 |
| **None is forgiven, and late parents count half** | 1.16 / 2.32 / 1.24 | 2.95 |
| The first, with spare seeds in 48% of the uplink and not 64% | 1.18 / 2.48 / 1.30 | 3.73 |

So large channels neither gain nor lose by it. What it costs them is choice: a member can no longer skip its two slowest parents, so a weak phone that has
not yet retired relays more. In the story of weak and strong phones the weak upload 0.22 to 0.44 of what the strong do, where it was 0.14 to 0.28.

## Small channels

With so little parity, twelve members then asked for up to 68% of the bundles. Most colours have no member there, and a hash picked a stand-in
for each missing one. The publisher and the members weighed that hash by different news, and the favourites ran out of slots. Nine of 16 had
hidden this.

A channel of up to 18 now links fully while it is busy. The publisher deals the stripes by uplink, and whoever is dealt a piece sends it to all
its other neighbours. That takes no orders, two hops, and one copy of the stream from each member. Orders only fill in for links that are missing. A pair pushes.

| Step | `bot.toml`, p99 in s | 60 groups |
| --- | --- | --- |
| Before | 51 | 1.07 / 2.61 / 1.29 |
| Only the pieces needed, and long messages count by their bytes | 4.5 | 0.98 / 2.58 / 1.16 |
| A signed piece makes its receiver ready at once | 1.4-2.5 | |
| Dealing, and no gap after a full bundle | 1.0-2.3 | 0.99 / 2.20 / 0.99 |

`pair.toml` waits 113 ms. On real processes with uplinks of 2 Mbit/s, a pair that sends 1.3 Mbit/s uploads 1.43 and waits 94 ms.

## What lost

| Tried | Result |
| --- | --- |
| A member that publishes most of the stream stops relaying | Groups' mean 1.20 against 1.16 |
| Offer a long message to one neighbour after another, an upload apart | The bot's p99 moved by under 2% |
| Only offer long messages until the links stand | The bot: 3.3-5.0 s against 2.0-2.5 |
| Assume that all stripes will be dealt, until bundles show otherwise | A member that has just started takes its channel for small. It then ordered nothing, got no stripe to prove it wrong, and fetched the whole stream: 38 worlds' mean 1.94. |

A relay's credit for unfinished bundles had been raised from 48 to 128 pieces for long messages. With dealing, 48 gives the same five runs of the bot, so it is back.
