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
| The same with no standbys | | **6.6 s** for that author | None |
| Issues 100 rosters a second that name nobody real | | **10 s** | Partial |

**Still open.** The aim was 3 s, and the last two rows miss it. Both took under 3 s until authors were made patient with a
slow crew, which is what keeps an overloaded channel from collapsing. Halving that patience gave 3.8 s and 15 s, and was not
kept. The real cure is a roster signed by the crew before it. Limits are by key, and keys are free, so a member that keeps
changing its key escapes the author's limit.

**What failed.**

- Turning away an over-limit author's messages from any neighbour. Members then refused what their neighbours had already
  built on, and honest messages waited 4-5 s for it. Now only the author's own neighbours refuse, and all count.
- Giving up on a cite after six unanswered requests. Once requests had a limit of their own, made-up cites filled it and none
  reached six. Now a full limit that brings nothing is evidence too.
- The first credit for stripes forgot its carrier at every bundle, through an order of evaluation. Every story passed. Only
  running `peak.toml` before and after showed the p99 going from 365 to 1,188 ms; mended, it is the same to the digit.
