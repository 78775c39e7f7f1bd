# When may a keeper act on what it has?

**The problem.** Views make a stale keeper's word count with nobody's. But serving, pushing and trimming need no second keeper.
One that had restarted, thawed or been cut off served banned members, and deleted by a limit that was gone.

| Option | |
| --- | --- |
| Act only under a view | A keeper that is frozen or cut off keeps its view until it hears of its fence. |
| Ask a sibling before each deed | A round trip more for every visit |
| **A lease of 4 s, from the sending of a poll** | A ban holds at every keeper within that time. A keeper that is alone stops. |

What two keepers have and the third has never had, both its siblings have. So one fresh sibling is enough, unless the keeper has itself lost touch or may have lost its disk.
A suspended machine's monotonic clock stands still, so a jump of the wall clock ends the lease too.

## What is barred

- **Trimming waits for the list alone,** and not for the debts. A full keeper can pay those only after it has trimmed.
- **Open channels are still served.** They have no bans.
- **A barred channel leaves the mesh.** A link that stays up and silent would hold up the phone's `Sync`.
- **A stuck keeper does not serve.** A drawn seed wiped all three, and I barred stuck shards. In 2 of the next 600 seeds, members gave up messages that those keepers held.
  The bar only put a lost ban off until `accept-loss`, so I took it out. It is [back](bugs/stuck-keeper-serves-banned.md), since that decision is the operator's.

## A rollback beside a lost folder

A and B keep a message while C is away. A is rolled back, and B wiped. Nothing on any disk tells that from two plain restarts, so all that can be done is to report it.

| Stuck if, beside the lost folder | |
| --- | --- |
| Either other keeper has restarted | Any restart during a refill would need the operator. |
| Both have restarted | It misses a C that was frozen, cut off or full. |
| **Neither has been ready and in touch ever since, with no overdue debt** | One that has saw all that was kept, but for the last half second. |

In the same 120 drawn seeds, the operator had to accept a loss in 27, where it had in 18 (simulated). Those strike several keepers at once, and change the list without waiting.
A seed in which only one disk was lacking at a time is now held to every promise after `accept-loss` too.

**Not built.** A keeper that stops cleanly could store its siblings' generations. That would spare the alarm when a whole fleet is shut down and loses one folder.
