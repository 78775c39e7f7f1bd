# What does a member report while keepers withhold a channel?

A keeper withholds an owned channel while it is stuck or hears no sibling, since it may lack a ban. Members then [reported its messages missing](bugs/withheld-is-reported-missing.md).
Only the last option was built. The other verdicts are by argument.

| Option | Verdict |
| --- | --- |
| Serve after a false alarm | A keeper cannot tell one. It would serve a banned member after a true alarm. |
| Let a false alarm clear by itself | See below. |
| Serve only IDs that are asked for by name | A banned member that learns one new ID walks back through all that it cites. |
| Report nothing while any keeper says "not ready" | A message that is really gone is not reported either, so the app cannot give it up. Phones would do worse with stuck keepers than with none. |
| Name the heads in the refusal | It tells a banned member of new IDs, and says nothing about holes. |
| **Ask whether the keeper holds these IDs** | What nobody holds is reported in the usual 50 s. What a keeper holds waits, and is reported within a minute of that keeper's going (simulated). |

The wait has a bound of 10 minutes with a link, since an operator may never come, and an app can give up only what is reported.
The promise allows a report after 60 s of failing to reach a holder. We took ten times that, because this holder waits for a person. It is a guess.

## Why a false alarm does not clear by itself

C loses its folder, and A and B both restart before it has begun to refill. In one past that is all. In another, A and C had kept a message or a ban while B was away, and A's volume was rolled back.
All three have the same disks and memories in both, and waiting brings no new fact. A member can prove the second past, by a receipt. None can prove the first, since the author may be asleep or gone.
bd7c819 went on in both, and [lost the message unreported](bugs/rollback-beside-lost-folder.md). Only the operator knows whether a volume was rolled back.
