# How does a member get history back that it has given up by itself?

[It never did](bugs/gap-never-asked-for.md), even if the only neighbour had merely skipped that history. A model that tested our first fix wrote the cases named here.

| Try | Outcome |
| --- | --- |
| Ask for every gap | Dan got 9 of 20 lines (simulated). The cites of skipped history are not followed. |
| Follow them while a gap is parked | All 20 came, and four new bugs (real). Six megabytes of history trimmed the newest lines (`old_gap_pushes_out_newest`). What had been given up was reported missing again (`given_up_history_goes_missing_again`). One wake in eight brought news (`old_gap_keeps_news_from_visitor`). A restart left 85 of 100 lacking, with no open gap (`restart_cuts_returning_gap_short`). It also broke a released test, by which the app's own `GiveUp` of history is final. |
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

## What is left

Skipping still passes for trimming, so the history is given up first and comes late. A new frame could tell the two apart. But if the holders never returned, a member with a retention limit would then wait for its app.
