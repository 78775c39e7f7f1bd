# How many posts should a keeper have in flight?

**The problem.** Each keeper had up to 256 posts in flight, each with a timeout of 5 s. A model that tried public bug reports on Skein put three keepers before a gateway that works through 25 posts a second and loses none
(`cases/load/slow_gateway_melts_down.py`). The queue that they made outlasted their timeout, so they repeated what the gateway still carried out, and never recovered.

**The choice** is a window like TCP's, driven by delay (`internal/proto/push/window.go`). It starts at 16, and doubles in each round trip up to 256. It halves, once for each round, when an answer takes a second longer than the gateway's quickest.

Real processes, 400 pushes to phones that never come, so that up to 1,600 posts are due with the reminders. Old and new ran in turn, three times each, partly on a busy machine:

| | Fixed at 256 | The window |
| --- | --- | --- |
| Posts in 60 s | 3,573-3,608 | 1,201 in each run |
| Of those, timed out | 3,339-3,379 | 0 |
| The gateway's backlog at the end | 83-84 s | 0 s |
| Wait of another chat's push, 40 s in | 77-78 s | Under 0.1 s |

The last row depends on when the push falls between two waves of reminders. Channels take turns, and reminders have no lower priority than news, so within a wave it would wait for up to 16 s.

**Other options.** The figures are from the model of a gateway in `window_test.go`.

| Option | Result |
| --- | --- |
| Keep 256 | 400 pushes at 25 a second had not ended after an hour, with 198,721 timeouts |
| A small fixed number, such as 16 | Not built. With a round trip of 50 ms it allows 320 pushes a second, and a keeper may need 5,000. |
| A longer timeout | Not built. It moves the cliff, and a dead connection is noticed later. |
| Shrink only at timeouts | Not built. Each timeout is already a duplicate push. |
| A fixed bound on the delay, without the quickest answer | Not built. A distant gateway with 2 s for each post would be held to the least window. As built, it gets all 256. |

**Endpoints that hang** must not shrink the window for all others. A late answer is therefore ignored if a post that began later was answered quickly, since a queue would have delayed that one too.
We guessed that 10,000 pushes with one in twenty hanging would take under 20 s, and they took 22 s. But a fixed window of 256 took 21.85 s, so the guess was wrong, and the test now compares the two.

**Cost.** After 10 s without a push, a keeper needs four round trips to reach the full window again. A gateway that answers 429 at once does not shrink it: `Retry-After` still applies to each endpoint alone.
