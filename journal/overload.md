# Overload

All figures are simulated, with one seed each unless more are given.

## The problem

A channel that was offered too much did not slow down. It collapsed, and stayed so after the load had ended.
Fifty members were offered 3,000 messages/s for 8 s. After 25 s more, 679,000 of 1.2 million pairs had
not arrived. Counts for each second showed the carrier down to 100-200 messages/s, while the members made
25,000 requests a second and authors published 100 solo messages.

The first run on separate machines then did the same at only 300 messages/s. Their network queued packets
for 270 ms, and two thirds of the pairs were still lacking after 180 s of silence.

Every remedy for loss had become load: asking again, handing over again, publishing alone, a standby stepping in.

## What was tried, in order

"Over" is the case above. "Six" is six members at 1,000 messages/s for 20 s.

| Change | Over: p99 wait | Six: p50 / p99, ms |
| --- | --- | --- |
| At first | 679,000 pairs lacking | 1,962 / 5,456 |
| Ask for a lost bundle, and not for the messages in it (053cf77) | 523,000 lacking | 1,057 / 4,833 |
| Cite only new heads; keep to the crew while bundles are full (b98cdac, 9c0fdb3) | 17.8 s | 211 / 2,335 |
| Publish only once the uplink has paid for the last bundle | 72,000 lacking | 325 / 2,212 |
| That, and an allowance of 1.4 times what was just published | 106 lacking; 16.8 Mbit/s into a link of 10 | 211 / 1,171 |
| **An allowance from what is offered, to 9 Mbit/s; one bundle at the disk at a time** (f59ec67) | 16.4 s | 229 / 885 |

The fourth and fifth rows were never committed. A wait of 16 s is all that the carrier's 10 Mbit/s allows:
24,000 messages at about 1,000 a second.

**One lost bundle looked like thirty.** A bundle cites the previous message of each author, and those lie in
the bundles just before it. Each was asked for by itself. Now a cite waits while a higher bundle that may
hold it is parked or lacking. A member that loses one bundle for 2 s made 212 requests, and makes under 60.

**Heads made messages fat.** Members that were stuck had 126 heads, so each new message took 2.8 KB and was
sent eight times. A message now leaves out the heads that its author's previous one covers.

**Heights are not time.** A busy author adds a height with each message, so members took ten heights for
a long gap. Lag is now judged in bundles.

## The carrier's bursts

`headroom.toml` at 2,500 members tipped over, with the crew changing again and again. We had blamed the rules
for electing it. A trace of each publication showed seven full bundles going out within 4 ms. The uplink was
charged for a bundle only after its sync, so the carrier saw allowance left for all of them. Its beats queued
behind 270 KB, a standby took it for dead, and two published.

With one bundle at the disk at a time, and exact sizes when filling it, the p99 went from 21.7 s (over 10 s) to
592-696 ms (over 4 s, three seeds).

## A brake on the stream

The carrier compares its neighbours' summaries with when it published. If even the quickest quarter are slow,
it publishes more rarely. Bundles then fill up, and full bundles tell every author to wait and not to fall back.
So the signal needs no new frame, and a false carrier that feigns it can delay an author by 30 s at most.

With 80 members on uplinks of 1-3 Mbit/s, 14,666 pairs were lacking after a minute. With the brake and the
patience of authors none were, and the p99 was 19.9 s. [Measuring uplinks](pacing.md) later took that to 3.5 s.

Refusing `Send` early, by the age of the outbox, was not built. An author that is offline looks the same, and must
be able to write.

## Queues that are nobody's uplink

To copy the real failure, a private build of the simulator put each 20 of 200 members behind one queue of
270 ms, which passed 10,000 or 7,000 packets a second. The stream needs about 14,000.

| Change | Pairs lacking 30 s after the load, of 900,000: at 10,000 | at 7,000 |
| --- | --- | --- |
| At first | 646,000 | not run at this length |
| When most round trips are 130 ms over their least, let requests follow the answers | 654,000 | 646,000 |
| Answer 30 requests a second however deep the uplink is in debt | 182,000 | 595,000 |
| See the jam in the latest round trips, not the smoothed ones, and brake the stream | 3,400 | 611,000 |
| The carrier asks authors for any solo message that it lacks | none | 618,000 |
| **A jammed channel stays busy, and takes two solo messages a second** | none, p99 15 s | none, p99 34 s |

We expected the first change to be enough. It emptied the queues, and still nothing moved: members had cut their
uplink allowance to the least, spent it all on asking and searching, and so refused every request.

The last row was a surprise too. A stalled stream looked like a quiet channel, so authors published alone, with no ration.

At 4,000 packets a second the channel had still not recovered after 30 s. The first second of a burst is to blame: 230
solo messages are flooded before anybody sees that the channel is busy.

## Many authors

With 1,200 members offered 3,000 messages/s, the stream fell to 25 a second and stayed there. Authors handed over
4,000 messages a second, most of them again, and filled the carrier's downlink. The carrier took that for a jam, and braked.

| 600 members, 3,000 messages/s for 6 s | p50 / p99 wait |
| --- | --- |
| At first | 16.2 / 29.0 s |
| Hand over again ever more rarely, with half the copies; brake only for a queue on the way out | 9.8 / 22.5 s, and nine members stuck |
| **That, and carry copies of solo messages before citing them** | 7.2 / 13.0 s |

The nine were in a circle. An early bundle cited a solo message, and a later one held a copy of it. Neighbours
named the later bundle, so the members waited for that, and it waited for the earlier. They now ask again at once
if the bundle that is named is too high to help.

A change to how uplinks are measured (a212b44) then undid the recovery from a shared queue, on six seeds of six. Every
member took that queue for its own uplink, and cut its allowance for minutes. A queue in both directions now cancels
the cut: a p99 of 13-24 s on the same seeds.

Only a private build had shown this, so we wrote a story: 60 members, ten to a queue of 4,000 packets a second, where
the stream needs about 5,500. It failed, on seven seeds of seven. A channel under 128 members floods several copies of each
solo message, and so few came through that authors never saw it as busy: they published 900 alone. Then a dozen carriers appointed themselves.
Now the first slow round trips are enough to turn to the crew, and to keep to it. The story passes,
but on two of six other seeds the channel needs over its 30 s. The first form also counted a queue on a member's own uplink,
and failed the story of weak uplinks. Under 200 ms of jitter the same signs are false: the p99 of
two seeds went from 1.0 and 1.1 s to 1.2 and 3.7 s, in that first form and with one more limit on requests, since dropped.

## Messages that the carrier missed

With round trips of 240 ms, one author of ten waited 4-5 s. All copies of one message were lost, the standby's
reminder was skipped for want of allowance, and all later messages waited behind it. Handing over the whole
window again did not cure that (p99 3.7 s before, 4.7 s after). Now the carrier asks the author for what
a pooled message lacks.

## An author that is left out

The story of a carrier that leaves out one author passed, but only by the luck of its seed. With no standbys it
missed its 3 s on 14 of 20 other seeds, and the patience added above made that 17. The author's ration allowed
four messages at a time, and the fifth went back to the same carrier. It now waits for its ration instead,
and doubts that carrier sooner the next time: 1 of 20 seeds misses.

## A wrong answer on the way

One change made a story fail with four findings of "missing" in place of one. Three were messages inside
parked bundles. Members asked each other for them, nobody served a message from a bundle that it had not
delivered, and the search found no holder. The fault was older than the change, and is fixed (2f4d7e9).

## When a partition heals

On real machines, healing a partition of a tenth stalled the other nine tenths for 8 s. We first took that for the
time that the side branch needs to spread. But the smaller side had elected a carrier, so its roster was the greater, and
won. That carrier could publish nothing for the others until it had fetched all that they had written.

| 400 members, a tenth cut off for 10 s; seeds 1-4 | p99 wait of the run, ms |
| --- | --- |
| The greater roster wins | 616, 1,651, 1,823, 1,843 |
| **A carrier that has kept half its usual rate outbids a stranger, once** | 616, 713, 846, 569 |

Members still wait up to 2 s for the other side's branch, once somebody cites it. Having the carrier hold back such
messages was not built: their authors would wait as long.
