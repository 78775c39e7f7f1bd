# What a member writes after `GiveUp` waits at all the others (open)

- **Found by** a model acting as tester, at c127f9f. Case `give_up_mutes_member` still fails.
- **How it shows.** An author's question Q is lost, its follow-up F arrives, and the author goes. M gives Q up, reads F, and writes W. W waits at every member that has not given Q up. They report Q as missing, and M sees W as saved and never confirmed.
- **Cause.** The promise on order: M had received F before it wrote W, and F's author had sent Q before F. So every member must get Q, F and W in that order.

## Why no fix keeps the promises

Three things are promised, whatever the design:

1. `GiveUp` delivers what waited, so M has received F when it writes W. Nothing can tell whether W answers F.
2. No member gets W before F, or F before Q. A partition may delay messages, and never reorders them.
3. A member that stays gets every message whose holder comes back.

Take a second run that is the same, except that Q's author is only cut off, and returns a day later. Until then every other member sees the same packets in both runs.
So if another member X delivers W after any finite time in the first run, it does in the second. There X either gets Q afterwards, against 2, or never, against 3.
X's app has done nothing, and a partition alone has cost it a right answer. So W must wait in both runs, until Q comes or X's own app gives up promise 2 for Q.

A report does not change that. A message may be *declared* missing once no reachable peer holds it, and X does declare Q. But that is as true in the second run, where Q comes.
Nor does the late mark: it tells an app that has asked for it about a reorder, and a member that gives nothing up is promised never to see one. Each design only chooses what to break:

| Design | Breaks |
| --- | --- |
| W does not cite F | 2 at every member that has not given up: F comes after W, unmarked |
| W says what its author gave up, and X delivers it once X's own search has failed too. Q and F come later, marked. | 2 at X. Any one member could reorder the channel for all, in any partition of over 30 s. |
| X delivers F and W, reports a gap, and drops Q if it comes | 3 at X |
| Settings give Q up at X after some time | 2 or 3, in any partition that lasts longer |
| `GiveUp` drops F, or takes effect only once all neighbours have given up too | 1. The case would pass, since it does not look for F at M. But M would stay blocked for as long as any neighbour's app does nothing. |
| `Send` fails after such a `GiveUp` | Nothing, but W still reaches nobody |

A fault may cost time but never a right answer, so W waits. Nothing is lost or hidden: M sees W as saved and not confirmed. X's app is told what is missing, can show W from `Blocked`, and releases it with its own `GiveUp`.
An app that prefers progress to order calls `GiveUp` whenever something is missing.

`TestOneMembersGivingUpReordersNothingAtAnother` plays the second run: after an hour the author returns, and X gets Q, F and W in order, with no mark and no gap. Any change that makes the case pass must fail that test, at M or at X.

The same holds for a member from now whose first neighbour vanishes with messages that nobody else had: it has received their followers.
