# What makes a start, or a burst, slow on thin uplinks?

It follows [starting-ready](starting-ready.md). With a crew and dormant links, the first five seconds still decided the p99 of many worlds. All figures are simulated. A score is the
geometric mean of the stretch over 24 worlds from seed 300, with uplinks from under 2 Mbit/s, no outages and up to 170 members. Its noise is about 0.1, and the unchanged code's 2.07 seems
to have been an unlucky draw, so each gain below is flattered.

## Where the first seconds go

World 418 has 101 members on 0.8 to 2.1 Mbit/s, and a stream of 28 kB/s. Its p99 was 4.5 s in the first three seconds, and 0.6 later. A member's upload, in kB:

| Second | Floods | Summaries | Orders | Stripes | Answers |
| --- | --- | --- | --- | --- | --- |
| 1 | 51 | 29 | 11 | 0 | 4 |
| 2 | 1 | 4 | 9 | 48 | 4 |
| 3 to 5, each | 0 | 5 | 3 | 56 | 18 |
| Later, each | 1 | 1 | 2 | 77 | 4 |

- Authors flood until they have seen 25 messages, which takes half a second.
- Those messages are all heads, and each revived link got a summary that named them.
- The carrier's beats waited behind its seeds, so the standby covered. It published its whole pool, 132 messages in 27 kB, most of them for the second time.
- The busiest relays are nine tenths full in the steady stream, so any backlog takes seconds to drain.

## Each change by itself

| Change | Score | Kept |
| --- | --- | --- |
| None | 2.07 | |
| About five messages within 0.1 s make the channel busy | 1.83 | Nine, since five cost 6% more packets |
| Summaries name one head while heads change quickly | 1.84 | Yes |
| A beat says how far the carrier has published, and the standby drops that | 1.93 | Yes |
| The standby waits four times as long | 1.91 | No: a dead carrier costs more |
| A bundle is at most 30 ms of the members' mean uplink | 1.95 | No |
| Grants fill 65% of the proven uplink | 2.08 | No |
| No relay retires in a channel of under 300 | 2.05 | No |
| The stream is held to 0.3 of the members' mean uplink | 2.24 | No: three worlds refused sends |
| Links always stand, and everything goes through the carrier | 1.78 | No: it breaks the idle budget |

## A burst in mid-stream

The worst worlds that remain are thin ones in which a tenth of the members join or return. We took history for the cause. On eight such worlds, at 2.92:

| Tried | Score |
| --- | --- |
| History only while the node sends under 80% of its proven uplink | 3.00 |
| The carrier serves no history | 2.86 |
| Live answers rank as history when relaying has a queue | 2.87 |
| All three, and history has no share of its own | 2.88 |

So it is not history alone. Authors that return hand over their backlog, the carrier passes it on at once, and the relays have no room for it. Passing it on slowly
would delay those authors' new messages instead, and they are over 1% of the pairs. We found no cure.

## Small channels

| Fault | Cause | Change | Gain |
| --- | --- | --- | --- |
| Three members joined twenty, and 90% of the bundles were asked for during 3 s | The census passed 18. The carrier stopped dealing, and nobody had an order. | A channel stays small while its stream lasts, unless it doubles | World 316: 2.3 to 1.2 |
| Ten members flooded for two seconds | They waited 24 hops for links that they had | A small channel deals once three quarters of it are linked | 64 groups: 0.96 to 0.94, which is noise. The story below: 2 bad seeds of 12 to none. |
| With 3 Mbit/s downlinks, an author sent 3.3 kB for each message | Its timeout followed the median neighbour, 90 ms away. The carrier answered after 250 ms, since those repeats filled its downlink. | The timeout follows the link to the carrier, if that is slower | The story failed on 2 to 5 seeds of 16, and now on none of 32 |

## An uplink that has slowed

A phone whose uplink fell from 10 to 1.5 Mbit/s during a silence mostly kept its old proof, and went on relaying. The train that checked it had 40 kB, so it overflowed the queue, and the stamps behind it were dropped.
Such phones sent 0.55 to 0.75 of what strong ones do. The story of ee477e0 asks for a third.

| Tried | The weak phones' share, on three seeds | Why it was not kept |
| --- | --- | --- |
| Halve a train that had no answer | 0.45-0.84 | The stream's own stamps count as an answer |
| Stamps after the first 16 kB too | 0.25-0.43 | They end the series early, so fast lines prove too little, and two tests of pacing fail |

With the second, the rest were weak relays in colours that have too few strong members.

A later trace of each phone's trains found three causes, and the story is now restored.

| Change, each added to those above it | Cause | The weak phones' share, on three seeds |
| --- | --- | --- |
| None | | 0.69, 0.47, 0.57 |
| A series begins with a train of 16 kB, which need not prove more | The long train overflowed the queue | 0.48, 0.35, 0.34 |
| A train's cut is not taken back | A quarter of the cuts were undone as stalls, since the queue had gone by itself | 0.42, 0.24, 0.32 |
| A leaf relays again while a far weaker sibling is overloaded | Strong phones had retired while the weak ones still passed for strong, and only siblings that relay let a member retire | 0.36, 0.16, 0.27 |

At first a train's cut was made certain, so that it could not be put down to other senders' queue either. Sixty phones behind shared queues then took 36 s to drain on two seeds of twelve, against 29 s at most.
