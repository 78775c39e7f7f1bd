# How does a member know what it may go without?

Testers, which were models, found nine bugs at 0fe3b940 with one cause. The code took "under this height" for "old and unwanted". But a message that was written offline is low and new, and a damaged record is low and was once held.

## The rule

`Watermark.Standing` says whether an ID is had, owed or declined. Only the app declines, by a skip, a join from now or `GiveUp`. Where the member cannot tell, the ID is owed.

When a bundle is logged without one of its cites, that cite is had, declined or stored as a gap. `owedCites` is the one place that decides that. The simulator checks it for every entry that an app reads (`lab/sim/cites.go`), and works out for itself what the app has declined.
With the cites of a laggard's head ignored again, that check fails 9 of the 100 seeds from 140500000 of `--sparse`, and otherwise none (simulated).

Heights remain in one place. Skipped history under an automatic gap counts as owed if it is lower than that gap. That errs towards fetching too much.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| What did the log have before a skip? | Store its heads with the skip | Not built. The note of the log's heads, which a recovery fetches, already leads to them, and older folders have that note too. |
| | Store a second cut of what the log had | Not built. After a second skip that cut would cover the first backlog. |
| | **Doubt the skip's cut while the member recovers** | [Chosen](bugs/damage-before-a-skip.md). At first it refilled the backlog too, since a remnant waited for the cites of a previewed message (simulated). |
| How much room has a refill under a budget? | The share by which trimming goes | Not built. By a calculation, three channels that refill in turn would make the first one trim its news. |
| | Shrink the reserve to nothing, and remember gaps that prove too large | It worked, but a member with a limit of 128 KiB then fetched history, which a released test forbids. |
| | **The whole budget while half of it is free, and a reserve of one largest message** | [Chosen](bugs/no-room-under-a-roomy-budget.md) |
| Which reason has a gap under a skip? | `SkippedAhead` | Not built. A low, new message would never be asked for. |
| | `Automatic` | That was the bug: it makes the whole backlog wanted. |
| | **`Unspread`, which asks for the one message** | [Chosen](bugs/skipper-waits-for-its-backlog.md) |

## A laggard or a restored folder?

A member from now meets a head that its start covers. It may be old history at a member that has fallen behind. Or a restored folder with a wrong clock has just written it, after other new messages.

| Option | Outcome |
| --- | --- |
| Never follow such a head | `TestMemberThatJoinedFromNowGetsTheWholeRunOfARestoredAuthor` failed. The message alone does not show the difference. |
| Follow it for a few kilobytes | Not built. It would still bring old lines, and would cut a run of new photos short. |
| **Ask the neighbour what it had at the join** | Both tests pass. The question existed already, for choosing a start. |

We guessed wrongly twice. The answer leaves out the neighbour's last record, so it is the head's cites that must be looked up. And a neighbour that is behind answers only after 6 s, so the member asks up to three times.
