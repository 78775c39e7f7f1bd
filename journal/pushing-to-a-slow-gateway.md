# How many posts should a keeper have in flight?

**The problem.** Each keeper had up to 256 posts in flight, each with a timeout of 5 s. A model that tried public bug reports on Skein put three keepers before a gateway that works through 25 posts a second and loses none
(`cases/load/slow_gateway_melts_down.py`). The queue that they made outlasted their timeout, so they repeated what the gateway still carried out, and never recovered.

**The choice** is a window like TCP's, driven by delay (`internal/proto/feed/push/window.go`). At first it started at 16, and doubled in each round trip up to 256. It halved, once for each round, when an answer took a second longer than the gateway's quickest.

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

## A second look: late answers that are no queue

A model that tested the window found two cases in which it was far worse than the fixed 256 (`cases/pushes/late_answers_delay_no_push.py`). The figures are from single real runs with 150 channels, on three cores of a busy machine.

| The last push came after | Fixed at 256 | The first window | Now |
| --- | --- | --- | --- |
| Each answer has begun to take 1.5 s, with no queue | 0.9 s | 12.8 s | 3.6 s |
| News for a healthy device, after 150 endpoints have begun to hang | 0.3 s | 58.9 s | 24.0 s |

**A gateway that becomes slower** kept the window at 4 for the ten minutes in which the quickest answer was remembered. In the model of `window_test.go`, 5,120 pushes took 627 s, and now take under 36 s.
The window no longer measures a queue, since a keeper cannot tell one from distance. It only keeps answers clear of the timeout: it grows while `window at the post's start × 3.6 s / time taken` allows that, and halves at an answer over 3.6 s.
The slow gateway's case gives the same 1,201 posts and no timeout. The cost is a standing queue of up to 3.6 s at an overloaded gateway, where it was about 1 s. A gateway that always takes over 3.6 s is held to the least window.

**Retries to endpoints that hang** follow each other with no healthy post in between, so they shrank the window and filled it. They now have a lane and a window of their own.

**Left open then.** First tries that all hang look like overload, and each sibling that steps in makes its own. Serving the newest channel first while the window is shrunk passed the model's test, but gave 39.0 s on real processes, so it was not kept. We did not find out why.
Also, 21 keepers that start at once before a gateway that does 100 posts a second have 347 timeouts in the model (890 with the first window).

## A third look: silence is no queue

Both faults had one cause: the window took every timeout for a queue. But a queue that keepers build shows first in ever slower answers, while endpoints that hang turn quick answers into silence.

- **A silence that the last answer does not explain opens the window.** That is one of 1 s more than twice the answer's time, or of a minute after a late answer. The window then doubles every 250 ms, and timeouts do not shrink it.
- **Silence never opens the window of retries.** Retries are what made the meltdown feed itself, whereas first tries are finite. That window grows only if a later post, of either lane, was answered in time.
- **The window starts at 4,** so that 21 keepers put 84 posts into the queue and not 336. An answer within 100 ms adds three posts, so a quick gateway gets all 256 after three round trips, where it took four.

| | Fixed at 256 | The second window | Now |
| --- | --- | --- | --- |
| News for a healthy device, after 150 endpoints have begun to hang (real, single runs on busy cores) | 0.3 s | 24.0 s | 0.5 s |
| Timeouts of 21 keepers that start at once, at 100 posts a second (model) | Not run | 347 | 0 |
| Posts in 60 s for 400 pushes, at 25 a second (real) | 3,573-3,608 | 1,201 | 1,202 |

**Cost.** A keeper whose first four posts wait for over a second behind its siblings' takes that for hanging endpoints. In the model, posts time out if all keepers start at once and the gateway does under about 4 posts a second for each of them:
12 keepers at 25 a second do, and 6 do not. The model has one lane, so it never recovers from that. We did not measure how a real fleet does, whose retries are held to 4 in flight.
News right behind 100 hanging first tries waits about 2 s, while the window opens.

**Rejected,** by argument. Pacing by a rate would ignore hanging posts altogether. But before its first answer a fleet of 21 could then send only 5 posts a second each.
