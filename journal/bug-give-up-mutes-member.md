# What a member writes after `GiveUp` waits at all the others (open)

- **Found by** a model acting as tester, at c127f9f. Case `give_up_mutes_member` still fails.
- **How it shows.** An author's question Q is lost, its follow-up F arrives, and the author goes. M gives Q up, reads F, and writes W. W waits at every member that has not given Q up. They report Q as missing, and M sees W as saved and never confirmed.
- **Cause.** The promise on order: M had received F before it wrote W, and F's author had sent Q before F. So every member must get Q, F and W in that order.

## Why no fix keeps the promises

Take a second run that is the same, except that Q's author is only cut off, and returns later. Until then no member can tell the two runs apart. So if another member X delivers W in the first run, it does in the second.
There X must also get Q, by the promise of delivery, and so gets it after W. X has not consented to that, and a partition has reordered its messages. Each design only chooses which promise to break:

| Design | Breaks |
| --- | --- |
| W does not cite F | Order at every member that has not given up: F comes after W, unmarked |
| X delivers W, and later Q and F marked late | Order at X, whose app has never agreed to a late message |
| M's giving up spreads to X | The same, and any one member could make all others skip a message |
| `GiveUp` drops F, so that M has not received it | `GiveUp` itself, which exists to deliver F |
| Settings give Q up at X after some time | The same as the second, for any partition that lasts longer |

A fault may cost time but never a right answer, so W waits. Nothing is lost or hidden: X's app is told what is missing, can show W from `Blocked`, and releases it with its own `GiveUp`.

The same holds for a member from now whose first neighbour vanishes with messages that nobody else had: it has received their followers.
