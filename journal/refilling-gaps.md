# How does a member get history back that it has given up by itself?

[It never did](bugs/gap-never-asked-for.md), even if the only neighbour had merely skipped that history. A model that tested our first fix wrote the cases named here.

| Try | Outcome |
| --- | --- |
| Ask for every gap | Dan got 9 of 20 lines (simulated). The cites of skipped history are not followed. |
| Follow them while a gap is parked | All 20 came, and four new bugs (real). Six megabytes of history trimmed the newest lines (`gaps/old_gaps_refill_keeps_newest_messages`). What had been given up was reported missing again (`gaps/given_up_history_is_not_missing_again`). One wake in eight brought news (`gaps/old_gap_holds_up_no_news`). A restart left 85 of 100 lacking, with no open gap (`gaps/refill_outlasts_restart`). It also broke a released test, by which the app's own `GiveUp` of history is final. |
| Have Bob say that he has passed what he has only skipped | Three simulated tests failed. A member that joins again takes that for leave to send, and so would one of bd7c819. |
| **Only automatic gaps, only over links, only into half of the limit, and in stretches that each end in a new gap** | Those cases pass. The one of a restart now waits longer for the fetch to begin, and for fewer parked messages, since that takes a link and a stretch is short. |

The second try held its progress in memory, and had no bound. Now the open gaps always stand for what is lacking, and they are on disk. A stretch that stalls ends without a search, since the member has done without it before.

## Old history is no head

The stretches then [spread to the neighbours](bugs/refill-spreads-to-neighbours.md). The wrong rule was older than the refill: the store took each bundle for a head.

| Option | Outcome |
| --- | --- |
| Leave such heads out of summaries | Not built. The member's next message would still cite them. |
| Make no head of what the borrowed cut covers | Not built. A cut proves no ancestry, so a message could overtake what its author had read. |
| Make no head of what the log is proven to follow | One small reader still lost its ten newest lines to 88 older ones (real). |
| Also check the room on arrival | The readers kept their lines, but in one run Bob got 193 old ones (real). A trace of further runs showed gaps that came before they were marked as cited. |
| **Also mark the next gaps as they are given up, and drop bundles that were fetched for a message which has come** | Bob got none in six runs (real). |

The same change [reached the members that were left out](bugs/refill-left-members-out.md).

## One rule, and a stored reason

A model that tested aa13b6f9 found five more bugs here, after the four rounds above. Three had one cause: no part knew why a gap had been given up, so each guessed from the member's present settings.

| Part | Its own condition | What went wrong |
| --- | --- | --- |
| Giving up | A limit, a budget that has trimmed, a first catch-up, a start or `GiveUpAfter` | |
| Asking again | A limit or a start, as of now | [Gaps under a budget, a lifted limit or `GiveUpAfter` were never refilled](bugs/automatic-gap-never-refilled.md) |
| Taking an arrival | The same, and room | |
| Answering a leaver or an author | Every gap is wanted | [One photo was uploaded for ever](bugs/leaver-uploads-gap-without-room.md) |
| Linking on a visit | Only gaps that never spread | [A brief waker never asked members](bugs/visits-never-refill.md) |

| Option | Outcome |
| --- | --- |
| Five narrow patches, one for each find | Each made its case pass once (real, by the tester). They left the lifted limit and `GiveUpAfter`, long messages, and queries. By the code, one also told a leaver that an unspread message was unwanted, although the member would have taken it. |
| Ask for every gap, with no reason | Not built again. It breaks the released rule that the app's own `GiveUp` of history is final. |
| Take an unconfirmed message even without room | Not built. Each such message makes the next one a gap, so a whole outbox would push out the newest lines again. |
| **Store the reason, and have `Horizon.Wants` answer for every part** | The five cases pass, with their variants (real, one run each). |

Only the two rarer reasons take an entry in the file. So a gap with no entry is automatic, which is also the safe reading of an older folder: it may fetch history that the app had declined, and loses nothing.
The ancestors of a gap have no entry of their own until a stretch ends at them. They count as wanted if they are lower than some automatic gap.

Putting the conditions side by side showed four more faults:

- The asking went by the list of the latest 256 gaps, which is meant for the status. With 600 later gaps, one that a neighbour could fill was never asked for (simulated). It now goes by all that the store remembers.
- A keeper refused to fetch what had expired at its siblings, yet told a leaver that it wanted it (by the code).
- A member whose limit was lifted asked only neighbours that it met afterwards (simulated). It now asks the present ones again.
- The questions to present neighbours ended 17 minutes after a give-up. A neighbour that got the history later, from a member out of this one's reach, was never asked again (simulated).
  They now go on every 10 minutes, which costs two small frames for each wanted gap and neighbour.

A keeper's *holes* are still a list of their own, since they say what a keeper names to its visitors.

## The checkers

Neither checker could see a refill that never happens. The judge excused a message for good if no connected member held it when it was given up. The recorded checkers excused any member with a limit.

The judge now owes such a message again if a neighbour or two keepers hold it at the end. The simulator works that out from the lineage and the disks, and does not ask `Wants`.
The recorded checkers excuse only a gap that does not fit into half of a byte limit.

| Planted fault | Before | Now |
| --- | --- | --- |
| [No history is asked for](never-refills.patch), in `scenarios/refill.toml` (simulated) | Every promise held | 71 lost |
| A phone with an age limit reports a gap that a server holds, in a record of `apps_run.py` | Missed | Caught |

Without the fault, that scenario passed on 12 seeds, on 12 more with keepers and sleepers, and on 12 with power losses. Drawn seeds give byte limits of at most 500 KB, which never have room for a refill.

## What is left

Skipping still passes for trimming, so the history is given up first and comes late. A new frame could tell the two apart. But if the holders never returned, a member with a retention limit would then wait for its app.

We looked at it again and left it. A member that skipped some history cannot know whether anybody still has it, so its word proves nothing either way. The choice is between late messages and a wait that only the app can end,
and a retention limit is the app's word that it does not want that wait. The cost that remains is the part of the history that does not fit into half of a byte limit.
