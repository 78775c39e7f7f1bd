# One queue, one buffer

The first repair ([catch-up.md](catch-up.md), [herd.md](herd.md)) had five ways to look for a gap, two buffers, and 97
constants in 2,671 lines with no test of their own. At cbd3bc4 `landing.toml` and `long-split.toml` ended with messages
undelivered. This entry is about what replaced it. [reconciliation.md](reconciliation.md) has the choice of set reconciliation.

All figures are simulated, seed 1 and single runs, unless marked. The scheduler, relaying and the hand-over were rewritten in the
same hour, so compare within a row only. Runs of one scenario differ by a factor of two in their p99 from one commit to the next.

## What each part gains by itself

| Part | Case | Without | With |
| --- | --- | --- | --- |
| Parking a late branch | The larger side's p99 through a heal, in the story of it, five seeds (00a529b) | 771 to 1,336 ms | 262 to 319 ms |
| | `long-split.toml`, medians of the seconds while the branch comes (00a529b) | 250 to 1,340 ms | 200 to 250 ms |
| Each side keeps its carrier | `long-split.toml` p99, seeds 1 and 2 | 5.8 and 24.5 s | 5.2 and 2.0 s |
| | Its catch-up, which that costs | 36 and 30 s | 43 and 37 s |
| Offers | The herd's catch-up p99 | 175 s | 142 s |
| Random wants near the front | The same | 142 s | 80 s |
| A budget for heads in summaries | The herd's bytes of summaries | 60 MB | 22 MB |
| Eight links to start with | The herd's catch-up p99 | 80 s | 70 s |
| Budgets for retries and listings | `starved.toml`: requests, and bytes of live repair | 454,000, 129 MB | 233,000, 95 MB |
| Two watched neighbours | `peak.toml` at 300 members: bytes of summaries | 23 MB | 11 MB |
| No stripes while outrun | Messages gained on the channel in 20 s from one 2 Mbit/s source, in the story of it, three seeds | -742 to -14 | 4,073 to 6,439 |

The budget for heads and the eight links were measured between the same two commits, each by the figure that it bears on. The herd is 36 of 40 joining 30,000 behind, on 3 Mbit/s uplinks.

## Wrong guesses

**"Parents make `Inside` needless."** With parents listed apart, one lost bundle is one gap, so I dropped the answer that a message
lies inside a bundle. But a receipt query names a message too. A member that was a moment late fetched it alone, made it a head, and
its neighbours fetched that. `Inside` came back.

**That was not why the first version collapsed.** It had a p99 of 15.6 s on `peak.toml` at 300 members, and `Inside` changed
nothing. The first stripe of a bundle comes a hop or two before the rest, and the wait for more began at a third of a timeout. Members
asked for seven stripes, often of the carrier, and the answers delayed the next stripes. The learnt wait never rose, because those answers won the race.
A first wait of one timeout gave 460 ms. Making the wait grow with the pieces that are short then halved the bytes of repair (15.4 MB to 7.8).

**"Release a late bundle 2 s after it arrives."** That works for a branch that spreads in 2 s. A branch of 9 MB takes 25, members
fetch it at different speeds, and the carrier's releases ran ahead of the slow ones. Timing from the branch's end was worse at first (49 s), for
another reason: a member counted as catching up because the other side was taller, so its own stream's gaps joined the queue behind
4,000 bundles. What is near the log's top is now always live.

**"Offers are enough for a herd."** They gave 175 s against 141. By the time one member had a bundle to offer, all the
others had asked a source for it. Asking for random wants near the front is what made offers count.

**"Heights show whether a catch-up gains."** A history can rise 16 heights a bundle and the live stream one, so a member that only kept pace seemed
twenty times as fast. Messages are now compared too.

**One timer for a timeout and its backoff.** A want that had long gone unanswered counted as in flight for a minute, and ignored a holder
that showed up. Stories of missing messages caught it.

**A window by delay is enough.** A 32 kbit/s line with a queue of one packet shows no delay. It dropped 23 of each 24 pieces, and
a 60 KB message was not there after 100 s. Cutting an answer to what came gives 68 s for that story.

## What is in the way

**180,000 messages.** They are 37.1 MB as stored. At 15% loss, with 88 bytes of headers on a piece of 775, that is 48.6 MB, or 13.0 s of a
30 Mbit/s downlink. The live stream takes 4% of the line, and links and the servers' first seconds about 1.5 s. It takes 16.6 s in `backlog.toml` and 15.6 s in `return.toml`. The goal of 11 s needs
a smaller encoding: 64 of a message's 204 bytes are its signature, and about 30 its author.

**The herd story on 3 Mbit/s downlinks.** It asks for 50,000 messages within 43 s, with the stream kept. That is 10.2 MB and 2.6 MB. In full packets, with no
parity and no control traffic, they take 43.0 s at 15% loss, and the story's limit is for the unluckiest of five phones that lose up to 20%. Dropping the
stream would meet the 43 s and miss the limit on waits. It takes 76 s, and took 59 s at cbd3bc4, so there is much to gain short of the limit: the stream's stripes alone take over a third of the line. The story stays at 6 Mbit/s.

**A five-minute split.** Each of ten phones must upload 12 MB beside two streams. They average under 5 Mbit/s on lines of 10, so it takes 37 to 43 s, against an aim of 20.

**A 32 kbit/s line** carries 239 KB for 100 KB, on real processes. Sending no spare pieces on slow links, and timing live requests by the history
ahead of them, changed nothing on nine seeds of its story, and was dropped.

## Not built

- Telling lost requests from slow ones by the order of answers, as RACK does. A lost request holds its part of the window for a whole timeout, so the window is
  twice the path's capacity and the queue swings between 0 and 200 ms.
- Listing a new branch that lies under the horizon. It is walked by its cites, a round trip a bundle.
