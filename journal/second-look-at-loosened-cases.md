# Were three loosened cases rightly loosened, and why did four others fail once?

Testers had relaxed three checks in their own new cases after failures. A model that wrote none of them judged each against the manual. It also traced four cases that had failed once, or had missed their setting.
All runs are of real processes on three shared cores.

## The loosened checks

| The strict form | Verdict | The case now |
| --- | --- | --- |
| Every phone gets an ephemeral message | **Wrong for the mesh, and right for followers.** A member of the mesh passes each to four random neighbours, so about 2% miss it even with no loss, and the manual promises no repair. A follower gets it in its keeper's stream. | It also demands that every follower gets it. |
| Phones follow again within 90 s of the fleet's return | **Wrong.** The pause between two requests for room doubles from 10 s to five minutes, as `docs/mirrors.md` says. A phone whose pause is 40 s, and which asks just before the fleet is ready, can need 120 s. | Unchanged. It took 24 and 19 s here, and 54 and 116 s earlier. |
| After damage, the fleet becomes whole with no operator | **Wrong for that fault.** The case also restarts one sibling and cuts the other off, so the damaged keeper cannot rule out their rollback. `docs/keepers.md` calls that stuck. But the case then ran `accept-loss` whether or not anything was stuck, and nothing tried damage alone. | It runs `accept-loss` only if a shard is stuck. The new fault `lone_damage` must heal with no operator. |

`keepers_run.py kill,all_power,lone_damage,twice,lone_damage,damage,lone_damage` passed with 45,027 kept messages. Nothing was stuck in that run, so it never ran `accept-loss`.

**The first draft of the followers' check failed.** It counted every synced phone with no links as a follower, and 3 of 86 missed a message while the crowd was moving to the feed.
We take those for phones that had dropped their links and had no stream yet, but did not prove it. In a run of 25 messages, no follower missed one, and two members of the mesh missed one each.
The check now covers the phones that have followed for 2 s, and passed once.

## Faults of order

**`retention_never_settles` failed on a lawful order.** It failed once more, in 19 runs on overloaded cores. A wiped member with a limit of 60 KB had given up 49 gaps. It then got 24 messages after their successors, all marked late.
The case's check ignored the mark. It now accepts a message out of order only if it is marked, and lies no higher than a gap that this node has reported, or than its start from now.
That run did not record the gaps' heights, and the first failure did not record the marks. So neither has been held to the new check.

**`upgrade/format2_clone_keeps_order` is still untraced.** The first failure kept only its count, which is one. That can be a reordering, an absent ancestor, or a needless mark. The audit has kept causal order in every run since.

## Cases that missed their setting

Neither was a regression. Their verdicts are unchanged.

| Case | Cause | Change |
| --- | --- | --- |
| `confirmation/needs_three_receipts_in_ring_of_four` | It tried eight channels for a ring. A ring formed in 4 of 24 channels, and in 3 of 24 at aa13b6f9. So about a quarter of runs find none. | It tries 40. The next run needed 14. |
| `from_now/given_up_head_marks_nothing_late` | It waited 30 s for a link between two members that have never met, and share a neighbour. In a script of the same steps that took 37 s in 8 of 8 runs, and also at aa13b6f9. We did not find which timer that is, nor why the case is usually quicker. | It waits 60 s. |
