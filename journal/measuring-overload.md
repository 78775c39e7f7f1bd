# How do we see overload, and what a phone that is far behind gets?

## The problem

The report hid two things. `confirm_ms` is dominated by frequent writers, who are awake, so it says little about a send that wakes
its author. And no figure said whether a catch-up was slow because of the phone's line or because of the protocol. There was also no
command that showed goodput against offered load on real nodes.

## Decisions

**The judge computes `woken_confirm_ms` and `catch_up_line_share` from what apps sent and read.** Counters in the fetching code would
have to be rewritten with that code, and could then not compare the old way with the new.

**One phone notes a message's size for all.** Noting it with each delivery would add about five bytes to the two that a delivery takes in
the simulator's logs (estimated, not tried). So in the simulator the author notes it. On real nodes the public API does not show the size,
and the sleepers note it as they read, since their codec already measures it.

**The goodput command uses only what aa13b6f9's `skein-lab` prints.** It can therefore drive that release unchanged. The price is that the
drain comes from the progress lines, in steps of 5 s. Sleepers also wake for good at any time in the 30 s after the load, so only a drain
of over 35 s shows a limit of the system.

## First results

Each row is a single run, so none is a current figure for the manual, and they do not rank the builds.

Real, on four cores of a busy machine: 240 phones and three keepers in one process, with 10 s of warm-up and 15 s of load. No run broke a
promise. "Later" is the development version of the day on which this command was added. It still fetches by height.

| Build | Messages a second | Offered, deliveries a second | Goodput | Backlog | Drain | Confirmation p99 | Refused sends |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aa13b6f9 | 150 | 36,424 | 35,172 | 18,770 | 20 s | 2.3 s | 0 |
| Later | 150 | 36,503 | 35,257 | 18,698 | 20 s | 1.9 s | 0 |
| aa13b6f9 | 900 | 191,184 | 50,929 | 2,093,068 | 40 s | 43.5 s | 45 |
| Later | 900 | 204,711 | 81,243 | 1,852,025 | 30 s | 10.4 s | 0 |

The new figures, on the later version only, because aa13b6f9's lab cannot report them:

| Run | Waking sends | Their confirmation, p50 / p99 | Long catch-ups | Line share, p10 / p50 |
| --- | --- | --- | --- | --- |
| `far-behind`, 24 phones, simulated | 22 | 302 / 433 ms | 18 | 0.31 / 0.43 |
| The same, real, with the cores overloaded by other work | 22 | 313 / 3,086 ms | 17 | 0.32 / 0.41 |
| `peak-asleep` with 100 of its 2,000 phones, simulated | 496 | 225 / 692 ms | 0 | |

The simulator and real nodes agree on which sends and wakes count, to within one wake. Scaling `peak-asleep` down is no substitute for the full
size: the rate stays the same, so each of 100 phones writes every few seconds, and none sleeps long enough to fall 4 MB behind.

## Not measured yet

The share of received bundle bytes that is wasted has no figure. Counting only the whole bundles that reach the engine twice would be easy,
but too low, because the session layer drops cancelled and partial answers before the engine sees them.
