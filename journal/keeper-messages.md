# How many messages can one engine keep?

**The problem.** With [fronts and spaced commits](keeper-commits.md), a fleet kept up to 20% fewer messages than aa13b6f9 near its capacity, and ever fewer past it. The target is 21,000 a second on four cores.

**The result.** The loss is gone, and a fleet now holds its rate past its capacity. **The target is missed:** the engine's one lock binds at about 12,000. An engine for each core is not built. [A later entry](keeper-engine.md) says why, and has newer figures.

Real, by `skein-bench keeper` on a 32-core EPYC. Three keepers with 6,000 channels share one disk, and the measured one has four cores. The builds took turns on fresh folders, and each load lasted 3 s, in this order.
The host was short of CPU in the first run of aa13b6f9. The new build also opened its channels on demand.

| Offered a second | aa13b6f9 keeps | Now | p99 of aa13b6f9, s | Now |
| --- | --- | --- | --- | --- |
| 9,000, with the earlier load | 4,177; 6,507; 7,566 | 8,884; 8,607; 8,987 | 8.3; 4.0; 2.8 | 0.45; 0.65; 0.04 |
| 9,000 | 4,197; 5,886; 6,181 | 8,820; 8,891; 8,960 | 3.7; 2.3; 2.8 | 0.08; 0.05; 0.04 |
| 14,000 | 4,735; 5,285; 4,927 | 11,883; 11,542; 13,388 | 6.6; 5.2; 6.0 | 1.1; 1.3; 1.2 |
| 25,000 | 3,655; 3,462; 4,058 | 11,811; 10,865; 12,900 | Over 10, for 17 to 37% | 5.1; 5.7; 4.4 |

So the best rate is 1.8 times the old best, and at 25,000 offered it is three times the old rate. aa13b6f9 reached 8,838 in earlier runs of 2 s, against which the gain is 1.4.

**The last three rows use a new load,** `reading`. The earlier one has each message cite up to 100 kept messages one by one. No phone does that: it cites its log's heads, which in a busy channel are a few bundles.
The new authors cite what a keeper has shown them. I did not run the final build past 9,000 with the earlier load.

**Memory is still above aa13b6f9's.** After 5,000 wakes a second it is 527 to 565 MB against 496 to 510. After the last load it is 1,024 to 1,135 MB against 966 to 996, with about three times the messages kept in it.

## The roofline

A batched signature takes 32 µs, and packets about 10, so four cores could keep 95,000. Everything together takes 100 to 230 µs, which would allow 17,000 to 40,000.
But 46 µs of it are under the lock while the keeper keeps up (14,000 a second at one keeper, with its siblings frozen), and about 70 in a fleet that is behind. That allows 21,000 and 14,000 at full use of the lock, and it reaches 80 to 90%.
The profile is flat. No part of it has over a fifth, and most samples seem to be cache misses in a channel's thirty or so parts.

Being behind costs more for three reasons. A busy channel then has many heads, so it is packed and its siblings verify each message again in the feed. Siblings fetch from each other. And messages cite more.

## What each change gains

These are single runs on a busy machine, or shares of a profile. I timed only the whole three times.

| Change | Gain |
| --- | --- |
| Appends wait in a buffer for their commit. They had made a system call under the lock, by way of another goroutine. | Not timed apart from the next. Before, the lock was held 84% of the time while its holder ran for only 56%. |
| The proof, the ID and the signature are checked before the engine. It takes a deposit in one step, and looks at the channel's timers and post only after the commit. | With the former: from 84% of the lock to 51% at 6,000 a second, and a median wait of 6 ms in place of 72 |
| The heap of deadlines holds each deadline itself. | It was 7% of the time under the lock, and is about 2%. |
| A second goroutine checks signatures only when 24 wait, so batches form early. | Checks fell from 40% of the CPU to 20% at 2,500 a second. The two runs also differed by a stall. |
| A postponed deposit is answered after a second. A refusal costs about a quarter of a message, and a phone came back five times in that second. | 11,255 against 8,916 at 32,000 offered, but 8,098 against 9,514 at 17,000. So the gain is not proved. |
| A keeper waits for its own inbox before it fetches from a sibling. | Not timed apart |
| A channel with no links keeps 2 KiB of parsed bundles in place of 384. | Not timed apart. It bounds what could have grown to 2.3 GB. |

The packer was changed at the same time, to count a cite once however many messages have it. Before that, the first three changes kept 7,376 of the earlier load's 9,000, and aa13b6f9 4,776 (one run).

## What did not help

- **Refusing sooner.** With one core each and 8,000 offered, refusing from 400, 100 and 30 ms kept 3,563, 2,921 and 2,152. Those ran in that order on the same folders, which favours the first. A queue is cheaper than a refusal.
- **One thread for all the engine's work,** so that a channel stays in one core's cache. The lock was held 77% of the time against 64% at 14,000 a second.
- **Huge pages for the heap.** That kept 5,461 of 15,000 against 9,186, though it ran second on the same folders.

## What an engine for each core would take

`Seats` must stay one, since old siblings know one generation and one cursor for each keeper. Polls could take all engines' locks, as they are about a tenth of the work. The harder parts are the mesh, whose packets name no channel,
and the journal, whose files must replay under another number of engines. Neither is tried.
