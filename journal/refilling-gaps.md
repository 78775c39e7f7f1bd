# How does a member get history back that it has given up by itself?

[It never did](bugs/gap-never-asked-for.md), even if the only neighbour had merely skipped that history. A model that tested our first fix wrote the cases named here.

| Try | Outcome |
| --- | --- |
| Ask for every gap | Dan got 9 of 20 lines (simulated). The cites of skipped history are not followed. |
| Follow them while a gap is parked | All 20 came, and four new bugs (real). Six megabytes of history trimmed the newest lines (`old_gap_pushes_out_newest`). What had been given up was reported missing again (`given_up_history_goes_missing_again`). One wake in eight brought news (`old_gap_keeps_news_from_visitor`). A restart left 85 of 100 lacking, with no open gap (`restart_cuts_returning_gap_short`). It also broke a released test, by which the app's own `GiveUp` of history is final. |
| Have Bob say that he has passed what he has only skipped | Three simulated tests failed. A member that joins again takes that for leave to send, and so would one of bd7c819. |
| **Only automatic gaps, only over links, only into half of the limit, and in stretches that each end in a new gap** | Those cases pass. The one of a restart now waits longer for the fetch to begin, and for fewer parked messages, since that takes a link and a stretch is short. |

The second try held its progress in memory, and had no bound. Now the open gaps always stand for what is lacking, and they are on disk. A stretch that stalls ends without a search, since the member has done without it before.

## What is left

Under a start from now, a member cannot tell the history that it chose to skip from what it gave up later: the two cuts are merged. To keep them apart needs a new field in the store's file of waivers.
