# A stream stalled when the round trip rose

- **Found by** a model acting as tester. c127f9f has it too.
- **How it showed.** Six members wrote 80 messages a second, and the round trip went from 20 to 400 ms with 15% loss. Messages waited up to 17 s, and some sends were refused (real). Nothing was lost.

| Cause | Fix |
| --- | --- |
| The brake's least round trip rose by a 64th at each move, so the stream counted as late for minutes | A round trip that outlasts the brake's deepest cut is taken for the network's |
| The pacer took a delay for a longer route only if no more packets were lost than before, and a path's own controller never did. They stayed near 11 KB/s. | A delay that came in one step, and has stayed level for 1.5 s through a cut, is a longer route whatever the loss |
| The node kept one figure for that extra delay, while each link forgot its least delay at its own time, 10 to 20 s later. The first link to do so cleared the figure, the others then showed a queue, and the stall began again. | The figure is gone. The links measure their least delay afresh at once. |

The last fix also ends the state in which such a link counts as jammed, where small frames such as receipts wait to share a packet, and searches wait 10 s.

| Slowest message, 16 seeds (simulated) | Median | Worst |
| --- | --- | --- |
| With the first fix | 16.7 s | 22.4 s, and one run failed |
| With the step recognised, and still one figure | 6.8 s | 11.4 s, and one run failed |
| With all three | 3.4 s | 5.0 s |

- **What failed.** Only letting the paths share the node's figure gained nothing: a median of 17.8 s.
- **Tests.** `TestAStreamGoesOnWhenEveryRoundTripGrowsTwentyfold`, `TestLongerRouteThatAlsoLosesPacketsIsNoQueue` and `TestAStreamGoesOnWhenTheLineTurnsSlowAndLossyAtOnce`.
  In the case `catch_up/stream_outlasts_slower_line` the slowest message took 3.1 to 3.8 s in three runs on a crowded machine (real). With the first fix alone that was 12 to 15 s.
- **Cost.** In a long jam the brake lets go sooner. If others fill a shared queue in one step and keep it level, a node stops yielding to them after 1.5 s, where it did after 10 to 20 s.
