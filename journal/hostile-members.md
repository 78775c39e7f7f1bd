# What one lying member can do

**Problem.** Order and exactly-once rest on hashes and signatures, so a member that lies should cost only time. Nobody
had measured how much time.

**Method.** `go test ./lab/sim -run 'Rogue|LeavesOut|FalseRosters' -v`. 24 simulated members at 10-20% loss send 4 or 100
messages a second for 6 s, while one more with the channel's secret and 16 or more neighbours misbehaves and never stops.
The figure is the slowest (message, member) pair of the busy channel, from one seed. With no rogue it is 0.5-0.9 s. The
protocol was changing meanwhile, so a row's two figures differ by more than its cure.

No misdeed broke order or got a forgery delivered. One made members give up history, and four stalled the channel for 15 s or more.

| The rogue | Before | After | Cure |
| --- | --- | --- | --- |
| Claims to have trimmed below a towering height, and cites something there | Members raised their floor to that height | No effect | A floor rises only on the word of half the neighbours |
| Claims or cites a towering height | 15 s, or never | 0.6 s | Catching up needs most neighbours to be ahead |
| Cites what does not exist, 3,300 times a second | Never | 0.5 s | 64 unanswered cites are pursued; bundles behind the rest are dropped and not relayed |
| Sends 300 messages a second that cite nothing | 23 s | 2.5 s | A message that does not follow its author's last counts as 40 KB of its limit |
| Sends 800 KB a second | 16 s, with the author's limit in place | 1.6 s | The cure for heights: its chain ran ahead of everyone |
| Advertises and never serves | 0.9 s, but up to 7 s in the quiet channel | 0.5 s | 100 requests a second on one neighbour's word |
| Signs stripes of nothing | 1.8 s, with everyone uploading 4.4 Mbit/s | 0.7 s, 1.5 Mbit/s | Stripes are relayed on credit, which a whole bundle pays back |
| Hands the carrier forgeries | 146,000 signature checks | 27,000 | Only the failed bundle's messages are checked singly |
| Is the carrier, and leaves out one author | | 1.2 s | Standbys publish its messages |
| The same with no standbys | 6.0-6.6 s for that author | 1.8 s | An author that is passed over twice publishes alone |
| Issues 100 rosters a second that name nobody real | 10-21 s | 1.2 s | The last settled carrier stays on as caretaker |
| Issues one every 0.1, 0.7 or 2 s | | 1.2, 2.1, 1.3 s | The same |

**The last three rows.** The aim was 3 s. False crews took under that until authors were made patient with a slow crew,
which is what keeps an overloaded channel from collapsing. Halving that patience gave 3.8 s and 15 s, and was not kept. For
a while the two stories asserted arrival alone; they have their bound back. The cures had to tell a false crew from a slow one.

- *Left out.* Giving up after two tries whenever others' bundles came, for 5 s, gave 4.0 s: each waiting message was handed
  over again just before the one ahead of it went alone. With the next message made due at that moment it was 1.6 s. But
  overloaded honest crews were mistaken for false ones, 145-182 fallbacks a run against 0-11. So the author must also hold
  the message's deps and have seen the log rise 10 heights over it, and it remembers for 1 s only.
- *False rosters.* Ignoring a roster while the old crew works was not built: a member that missed a few bundles would adopt
  it alone, and keep it. Signed rosters were not built either, since a channel whose crew has died must accept a stranger's.
  At first authors handed over to the caretaker after every change of carrier. Now they do so only when in doubt.

What the cures cost honest channels, simulated. The last two are 32 members at 300 messages a second, as medians of ten
seeds: one with a partition, power losses and offline authors, and one with a partition and slow processors.

| p99 wait, bytes a delivery | Before (f013322) | After (7b64b50) |
| --- | --- | --- |
| `peak.toml`, 500 members, one seed, a few commits earlier | 376 ms, 550 | 376 ms, 550 |
| Dense faults | 1.3 s, 683 | 1.7 s, 711 |
| Slow processors | 6.0 s, 776 | 5.8 s, 792 |

With dense faults the p99 ranges over 1.0-2.9 s before and 0.9-2.7 s after, with means of 1.57 and 1.63 s, so the waits
cannot be told apart. The 2-4% more bytes showed in every comparison. An honest crew under dense faults is still taken for
a false one at times: a median of 64 fallbacks a run against 14. On the code of a few commits earlier, slow processors gave
a p99 of 18-29 s in 3 runs of ten without the cures and in 5 with them. None of the twenty runs above did.

**Still open.** With no real carrier left to be caretaker, a run of false rosters costs what it did before. Limits are by
key, and keys are free, so a member that keeps changing its key escapes the author's limit.

**What failed.**

- Turning away an over-limit author's messages from any neighbour. Members then refused what their neighbours had already
  built on, and honest messages waited 4-5 s for it. Now only the author's own neighbours refuse, and all count.
- Giving up on a cite after six unanswered requests. Once requests had a limit of their own, made-up cites filled it and none
  reached six. Now a full limit that brings nothing is evidence too.
- The first credit for stripes forgot its carrier at every bundle, through an order of evaluation. Every story passed. Only
  running `peak.toml` before and after showed the p99 going from 365 to 1,188 ms; mended, it is the same to the digit.
