# Herds

In `herd.toml`, 200 of 400 members join at 300 messages/s, each owed 180,000 messages. At d280746 the simulation of
400 did not finish. Cut to 100 members it did, with 357,460 pairs undelivered at the deadline and 804,731 evictions.

All figures are simulated, seed 1 and single runs, unless marked. Other parts of the protocol changed between the
tables, so compare within a table only.

## What was wrong

| Change, at 100 members | Catch-up p99, s | Wait p99, ms |
| --- | --- | --- |
| d280746 | never; median 120 | 15,827 |
| Stash the stream, believe two neighbours, index late messages (8386957) | 56 | 8,028 |
| And hand messages to the crew while catching up (a5afed6) | 62 | 461 |
| The same at 400 members | 62 | 469 |

The three parts of the second row went in together, so their shares are not known.

**The stream was fetched twice.** A parked bundle takes nearly three times its size, and wants for its cites. Parking
held half a minute of the stream, and the rest was dropped. A member that had the history then lacked a minute of stream,
on uplinks that the others still filled. Now a bundle far ahead of its turn is *stashed*: kept as verified bytes, with
nothing asked for on its behalf. 12 MiB holds over two minutes. Spilling to disk would hold more, but needs a file format
and its crash cases, and was not built.

**The median neighbour was a newcomer.** How far behind a member is was judged by most of its neighbours, so that one
liar could do nothing. In a herd they say that it is up to date. While history keeps arriving, two neighbours now
suffice, or the least of the last eight striped bundles.

**A minute of messages was released at once.** Newcomers held their own messages back, and released about 50 each
on catching up, in front of their live ones. They still publish nothing themselves. But the crew has all that those
messages cite, so they are handed over as they are written.

**Late messages widened every lookup.** A newcomer's message has an old height. One of them made each lookup in the last
segment probe every bundle above it, and sealed segments were tried newest first. Messages over 48 heights under their
bundle now have a sorted list, and a height's own segment is tried first. Lookups are still 23% of the CPU at 400 members,
since every member checks 150 old messages a second against a sealed index. A miss still reads each later segment that holds anything as old.

Of the three guesses made beforehand, old heights and small parking were right. Newcomers are not bad suppliers: a stripe is
relayed before it is decoded, and the others' p99 stayed near 450 ms throughout.

## The stash's own bugs

These showed only on some seeds. The first is because a history rises 16 heights a bundle and the live stream one or two.

| Bug | Seen as | After |
| --- | --- | --- |
| "Near its turn" let the whole stash into parking behind one straggler (8ddbc11) | Seed 2: 3,107 evictions, p99.9 4,375 ms | None, 567 ms |
| A needed bundle stayed in the stash until its 9 s limit (843edfd) | One newcomer of five took 42 s | 34 s |
| A late message, fetched alone and then listed as history, held up the history behind it (a2622b9) | Seed 1: 623 to 5,153 evictions | None on three seeds |

I first blamed newcomers' solo messages for the first. There were none after the first second.

At a2622b9, on seeds 1, 2 and 3, catch-up p99 is 66.6 / 65.3 / 62.8 s and the wait p99 402 / 401 / 395 ms.

## Nine in ten

With 90 of 100 joining, the ten servers dropped most requests. The window moved only on answers, and each retry went at once.

| Option | Requests a bundle | Mean top after 35 s, of 192,000 |
| --- | --- | --- |
| At first | 270 | The crew collapsed, and the run crawled |
| Shrink the window on silences, and stretch the timeouts | 16.5 | 6,700 at 25 s: 400 bundles in flight came out of order, so nobody could serve them on |
| Shrink it, and retry only the lowest | 3.8 | 21,300; not done after 210 s |
| **That, and serve the foremost asker first, up to 250 KB/s** (0b6d502) | 3.7 | 32,300; done in 150 s |
| That, and weigh servers by their lateness | 3.6 | 33,600: not worth its code |
| Serve strictly by how far askers have come | 3.8 | 17,000: a few ran away, and the rest stayed in step |

The losers were never committed. Members in step have nothing to give each other, so the uplinks of most newcomers idle.
With all uplinks full it would take about 60 s. Fetching different parts and swapping them would get there, and
needs neighbours to tell each other what they have stashed. In the half-and-half herd, favouring the foremost moves the median from 54 to 47 s, and the p99 from 56 to 60 s.

## One member's catch-up

Seeds 1, 2 and 3. The solo history is `backlog.toml` at 20 messages/s, which packs nothing.

| Change | `backlog.toml`, s | All solo, s |
| --- | --- | --- |
| Before | 18.9 / 17.1 | 34 |
| Stash history that waits for a straggler (02c4a32) | 16.8 / 16.3 / 16.2 | 29.4 / 25.9 / 27.7 |
| List four windows ahead, and repeat late listings twice over (1474627) | 16.3 / 15.7 / 16.0 | 19.1 / 18.7 / 18.2 |
| No spare pieces beside a second server, and longer timeouts (000ccfd) | 15.9 / 15.4 / 14.9 | |

The downlink was full all along, with 18% of it duplicates: short of memory, the sweep paid for speed in spare pieces. With solo bundles
it was half idle, behind one listing at a time. The last row answered a story that I had broken, in which two kills
each threw away a larger stash.

## Side branches

After an outage each author has its own branch. A sweep lists each range from one neighbour, so the others were walked at a round trip a bundle.
Catch-up p99 in seconds, three seeds, with 240 ms round trips. The last column is the wait p99 when a partition of 40 of 400 heals.

| Change | 10 of 20 offline for 8 s | 8 of 160 paused, 40 joining | Heal, ms |
| --- | --- | --- | --- |
| Before | 12.5 / 6.3 / 10.6 | 6.5 / 8.5 / 9.4 | |
| A walk's server lists the 32 heights under it (5cdc93f) | 5.3 / 4.3 / 5.8 | 4.4 / 6.4 / 7.5 | 2,425 / 2,621 / 1,335 |
| Ask neighbours that are ahead first | 5.5 / 4.9 / 5.9 | 8.4 / 10.4 / 8.2 | |
| And count a late answer once (32ae03d) | 5.0 / 5.1 / 6.3 | 3.2 / 3.4 / 3.6 | 396 / 1,659 / 688 |

The third row was a wrong guess, kept since it is slightly better once the real cause is gone. Each *piece* of one late answer
lengthened all waits by a quarter, so three late answers made every request wait two seconds. Exempting low bundles from
waiting for a sweep changed nothing on six seeds, and was dropped.

A heal still delays the larger side by about 2 s at 500 members, on most seeds, while everybody fetches the other side's branch.

## Two misses that were not repair

**`pile-up.toml`.** Repair takes 0.25 s. But the 250 apps then send the replies that were waiting for something to reply to, about 675 in
0.3 s. The carrier took the lowest first, so everybody's new messages queued behind them. With authors taking turns, among other
changes to the carrier, the p99 is 565 / 484 / 458 ms.

Later its catch-up p99 rose to 2.02 s on seed 3. Stuck members fetched whole chains of messages out of their bundles, and the
requests for the gap waited among them. That is now done only within 24 bundles of the top (9ec9d82): 0.62 / 0.70 / 0.92 s, with waits of
584 / 441 / 396 ms. Within 8 gave 0.61 s on seed 3, but tipped the story of a quiet channel beside an overloaded one over its limit,
2,019 ms against 2,000. That story is marginal whatever is chosen: on 12 seeds, 2 are over the limit before the change, 3 with 24, and 4 with 8.

**`village.toml`.** On 24 seeds, every catch-up after a kill that took over 1.7 s had a second hit on that phone within 1.2 s of its
restart, one of them after 54 ms. No speed removes those. Starting a sweep just under the top, and asking two
neighbours for its last small bundles (82807a0), took the median from 723 to 642 ms, and the seeds over 3 s from six to four.
