# What happens to a message that turns up after it was given up?

## The problem

At ee477e0, giving up merged a neighbour's cut into the member's own. "I have had this" and "somebody says that it is old" became one fact, and
that fact kept messages out of the log. Eleven heights tried to guard it. We knew that they failed from three sources:

- 5 of 10,400 drawn seeds skipped a message that a connected member held.
- Cases on real processes: `Sync` succeeded without a confirmed message, one `GiveUp` was consent for ever, and history was given up after 5 s while its holder restarted.
- One member's false cut made others deaf for good, in the simulator.

Nobody knows what a lost message cited. So a message that turns up under a gap must be either skipped or delivered out of order. ee477e0 did both, unmarked.

## Skipping or late delivery

Both were built: skipping is ee477e0, and late delivery began at 1f26def. All figures are simulated unless marked.

| | Skipping | Late delivery |
| --- | --- | --- |
| What keeps a message out of the log | Own record and cut, a borrowed cut, and three heights | Own record and cut |
| A message under a gap that turns up | Dropped and reported, or unmarked and out of order if the ID never spread | Delivered once, marked |
| A liar's cut at height 2^35 | Deaf for good, also after restarts | Marks; and it needs more neighbours' word than there are keepers among them |
| 4,200 old messages replayed to a from-now member | Two syncs each, and then a newcomer's first message is skipped | Delivered late; the newcomer is heard |
| Time to give up trimmed history, with a limit | About 5 s | 34-37 s (real), so that a restarting holder causes no gap |
| Bytes at a from-now join | 19 for each author, and 512 IDs | The same |
| Bytes at a give-up | One cut | One cut, if a neighbour recalls the ID |
| Bytes kept | One cut, 4,096 IDs | Two cuts, 4,096 IDs, and no more in the log: the mark is in spare bits of the arrival time |
| What an app must do | Nothing | Show a mark |

Late delivery won because its errors are visible and cost order, where those of skipping cost messages.

## Designs that were thought through and not built

| Design | Why not |
| --- | --- |
| No borrowed cut for gaps: mark every lower message, and wait for every cite | Exact and small. But each returning author's old cite would stall a member for 35 s, and make it fetch that author's whole log. Every newcomer's first message would be marked. |
| Use the borrowed cut at once for not waiting | It covers messages that are concurrent with the gap, which somebody may still hold. So it stops the waiting only once the member has caught up. It marks from the start. |
| Give nothing up above the median of the neighbours' tops | If one member stayed and three were away, the median is low, and the three would never follow. A tie between "trimmed it" and a synced keeper's "never had it" now refuses instead. |
| A new mark for every start that writes before it has synced | Restored authors could then never repeat a height. But phones restart often, and the cut would overflow in weeks. |

## What the drawn seeds and the cases then found

The first version passed 600 seeds under the old judge. A stricter judge, and real processes, found the rest. Each row is one change.

| Symptom | Cause | Change | Gain by itself |
| --- | --- | --- | --- |
| One `GiveUp` was not enough, in 5 of 10 real runs | The gaps that lie ahead were dropped when the deciding search began again at radius 0 | A gap stays "remote" | 6 of 6 real runs pass |
| A message stayed parked inside a blocked bundle (seed 3582) | We had deleted unpacking, which "no test needs" | Put back, in `causal` | That seed |
| 3 of 1,500 seeds lost a gap's ancestor that a connected member held | Nothing cites it, so no search names it | Neighbours list under the gap, and the heights under it are searched for as a range | 0 of those 1,500 |
| Hundreds of late messages in each log, with 60 KB limits (real) | Low messages sat in high bundles, and came after the gap's descendants | Unpack all that is lower before each gap is given up | None left but at a from-now member, in 4 runs |
| The same runs took 89-105 s to come to rest | Each step of a range search began a new wait of 27 s | A range has no wait of its own | 59-84 s |
| An ancestor came unmarked (3 in 4,500 seeds) | A restored author's message passed for history, so its deps were not followed | Anything lower than such a message is marked | Those seeds |
| A from-now member lost a restored author's earlier messages (2 in 10,000) | The same | Follow one author's run, up to 256 messages (64 failed 1 seed in 5,000) | Those seeds |
| A head that everybody had trimmed was lost unreported (5 in 14,500) | Only a member that had trimmed it named it | Answers to a Sync name lost heads, and searches pass on that an ID was trimmed | Those seeds |

## Wrong guesses

- We blamed the second `GiveUp` on a circle: a message that is cited by a bundle and repeated in a later one. That circle is real, and `Untangle` breaks it, but it was not the cause.
  The scripted test had missed the true one because its timing never put a look inside the first rounds of a search. It now runs with loss, on 20 seeds.
- We first reported the deps of an old message as gaps, to be safe. That named history from before the start in 1% of the seeds.
- The review counted the passing on of old bundles among the rules that no test needs. We kept it: [forgetting](forgetting.md) measured 4.3 s without it, and 0.73 s with it.

## Size

The package and its glue did not come to half of the 1,620 lines that they replace. The search and the moving of cuts stayed as they were, and the table above added about 250 lines.
What went is state: the heights that guard giving up went from eleven to five, none of which keeps a message out, and `conclude`'s 26 branches became three phases.

## False gaps under the horizon

A member with retention remembers only its last 13,000 or so IDs. An older message that its own cut covers is either one that it has had, or a restored
author's new one. The first version reported every such message as a gap. The drawn seeds are too short to overrun the record, so 4,000 of them passed.
`forgetful.toml` on a fresh seed did not: 1,116 reports named a message that the member had delivered.

The table counts such false reports in simulated runs. Each row adds to the one before, unless it says that it lost.

| Rule | Seed 71 | Seed 72 | Seed 75 |
| --- | --- | --- | --- |
| Report every covered message | 1,116 | | |
| A lone message only if it spreads as new, or its author serves it after later ones | 184 | 11 | |
| Lost: never report a lone message, and leave it to the author to pack it anew | 0 | 135 | |
| A lone message only if it spreads as new | 122 | 9 | |
| A hop count of 14 is not new, since relays give that to what they have fetched | 10 | 136 | |
| Never the member's own message | 0 | 136 | 1,020 |
| Not a carrier's old bundle with nothing new in it | | | 11 |

Other changes landed between the rows, so a seed is not the same run throughout. The third row lost to `TestRestoredAuthorThatIsOlderThanTheRecordIsReportedByID`:
a reply arrived before the author had noticed anything, with no gap. Calling a message at the very top of its chain "had" lost too, because a restored
author's first message can have just that height.

**What was left was not exact,** and [dates](dated-messages.md) have replaced these rules. An author that went offline before it saw its last message published hands it over again on its return. If that is after
the record has moved on, every member with retention reports it: those are the 136. The error is on the safe side, a report of a hole that is none.
Two exact cures were not built. The cut could keep a few bytes of each chain's last ID. Or a returning author could ask its neighbours before it hands over again.

The same runs showed that a member from now fetched up to 256 old messages whenever a neighbour that was catching up repeated one summary. A top must now stand
still for 2 s before its heads are fetched.
