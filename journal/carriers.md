# Carriers and their standbys

All figures are simulated, one seed each.

## The problem

Solo messages at 300/s cite some 40 heads each and are too small to code. With carriers off, 50 members
need 4.2 Mbit/s and 2,000 packets/s each, for a p99 of 547 ms. With a carrier it is 1.4 Mbit/s, 420
packets/s and 250 ms. But a carrier is one phone, and `peak.toml` kills it twice in 30 s. Each 300 ms that
this costs is 1% of the pairs.

## One publisher at a time

The first design (77c6706) had a standby publish whatever the carrier had missed for 170 ms. It ran well for
five seconds. Then one message was missed, and `fifty.toml` never recovered: p50 went from 197 ms to 50 s.

The trace showed why. Authors cite both publishers' bundles. Each publisher gets the other's later than
the quickest authors do, so it holds those authors' messages back. The standby sees them unpublished and
publishes them, which makes more such bundles. We had thought that two carriers cost only bytes.

Since 0e7584d a standby *reminds* the carrier of a missed message, and publishes only if the carrier is silent
or ignores the reminder. The same run then had a p99 of 309 ms throughout.

## Fail-over

| Peak at 2,000 | p99 of the second in which the carrier dies |
| --- | --- |
| Beats every 25 ms, 120 ms of silence | 721 ms |
| The same, and standbys relay nothing | 705 ms |
| Beats every 15 ms, 90 ms of silence, and a standby waits out its reminder before it publishes | 451-467 ms |

We guessed that the standby, with its 57 links, was among the top uploaders and died too. Sparing it did
little. The last row changed two things at once, and we did not separate them.

At 20,000 members the second of a kill still reached 800 ms. While the first standby covers, authors send it only
two copies, so it lacks 2-4% of messages. The second standby reminded the dead carrier of those, and published
them after 870 ms. Reminding the first standby too, and handing over only to a standby that has its links (b483276),
took `peak.toml` from 532-549 ms to 457-476 on three seeds.

In `field.toml` a carrier is often deaf for a while, and then beats although it cannot publish until it has
caught up. Keeping it silent until it publishes made no difference: a mean p99 of 1,794 ms against 1,785, over eight
seeds at 250 members. That was not committed.

## A bundle that was never sent

`peak.toml` then missed on one seed, at 659 ms, because of a second in which nobody was killed. The counts showed 20,000
members fetching one bundle that no carrier had published in that second. It was the dead carrier's last, which it had
written and never sent. Back after 5 s, it offered that as a head, the new carrier cited it, and it spread only by requests.

The carrier now spreads as stripes a bundle that it has had to fetch whole, one a second at most. That second's p99 went
from 1,114 ms to 418. Not citing the bundle would not do, since authors who have it cite it.

## Who is told of the crew

The crew's addresses were first meant to ride in each bundle. That puts IP addresses in history for ever, and
needs empty bundles as heartbeats in a silent channel. A roster with a term, merged between neighbours along
with the summaries, costs nothing once all agree. A term may not exceed a bound that grows with the
channel's height, or one member could issue a roster that nobody can outbid.

## The start of a burst

Scenarios go from silence to 300 messages/s, and authors take 250 ms to notice. Those first solo messages are
1% of a 30 s run.

| Peak at 2,000 | p99 of the first second | Cost |
| --- | --- | --- |
| Solo until authors see the burst | 606 ms | |
| The same, pushed with 3 copies while bursting (c7aa25d) | 541 ms | The pushes use up the allowance that stripes need |
| Large channels always use the carrier (`T_ALWAYS` in c7aa25d) | 426 ms | Every quiet message waits 90 ms more, and depends on one phone |
| **Authors copy solo messages to the carrier, which carries them too in a burst** (0e70050) | 344 ms | Four small packets from the author |

The third row is from before the neighbour sets were fixed, and with every sibling sending.

## Being ready

Stripes need about 30 neighbours and a crew, which take 1-2 s to find. So a channel of 24 or more keeps them
after a join or a few messages, for 0.4 s a member. The cost of a cold start grows with the channel, and the
upkeep for each member does not.

This flatters the scenarios, whose members have all just joined. [second-design-figures.md](second-design-figures.md#the-first-designs-figures)
gives a cold start too. It also costs about 22 handshakes a join, against 2.
