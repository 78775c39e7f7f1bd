# What a member writes after `GiveUp` waits at all the others (a limit)

- **Found by** a model acting as tester, at c127f9f. The case was `give_up_mutes_member`. It asked for the impossible, and `promises/give_up_after_a_time` now checks what members see.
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
Nor does the late mark: it tells an app that has asked for it about a reorder, and a member that gives nothing up is promised never to see one.

## What we built and ran

`promises/give_up_reorders_nobody` plays the second run on real nodes, with the author back after 90 s. We built three designs as throw-away patches, and ran both cases on each, once.

| Design | `give_up_mutes_member` | The others' logs in the second run | Breaks |
| --- | --- | --- | --- |
| As it is | Fails | Q, F, W | |
| W cites only what does not rest on Q | Passes | W, Q, F, with no mark and no gap | 2: the reply is above what it answers |
| X gives Q up too, once its own search has failed and a neighbour that has given Q up has written | Passes | F, W, Q marked late, and a gap | 2: one member's app reorders the channel for all, in a partition of about a minute |
| `GiveUp` takes effect only once all neighbours have given up too | Passes | W, Q, F, and M does not have F when it writes | 1. It also fails `gaps/giving_up_keeps_later_saved_messages`, where each of two members waits for the other. |

These were not built:

| Design | Breaks |
| --- | --- |
| The first of those, with F marked late at X | 2, at a member that is promised never to see the mark. W would have to name F in a way that earlier builds cannot parse. |
| W cites F only if the app has read F | Nothing in this case, whose app never reads. An app that shows its log has read F at once, and is muted as before. |
| X delivers F and W, reports a gap, and drops Q if it comes | 3 at X |
| `Send` fails after such a `GiveUp` | Nothing, but W still reaches nobody |

A fault may cost time but never a right answer, so W waits. Nothing is lost or hidden: M sees W as saved and not confirmed. X's app is told what is missing, can show W from `Blocked`, and releases it with its own `GiveUp`.
An app that prefers progress to order sets [`GiveUpAfter`](../giving-up-after-a-time.md).

`TestOneMembersGivingUpReordersNothingAtAnother` plays it in the simulator: after an hour the author returns, and X gets Q, F and W in order, with no mark and no gap. Any change that lets W through unasked must fail that test, at M or at X.

The same holds for a member from now whose first neighbour vanishes with messages that nobody else had: it has received their followers.

## The argument, checked again

It rests on one step: X sees the same packets in both runs. That holds for every design, since only Q's author knows which run it is, and no packet of hers arrives. So no new frame or format helps.
An always-on member does not either, since it is one more X. The only free choice is the first premise, and its alternative is in the table. What is left is to let X agree beforehand.
