# How does a recovery hear from members that are never awake with it?

A node that does not know its last message must learn, from each known member and after the loss, what that holds and whom it knows.

| Option | Result |
| --- | --- |
| End the wait after a time, or once two keepers have answered | Not built. The absent member may be the only holder, and the order would break with no mark. |
| Keepers note when each member last visited | Not built. A visit does not show that the member gave all it has, or whom it knows. |
| **The node leaves an appeal at the keepers, and each member a testimony** | Below. |

A testimony has what an answer on a link has: the member's heads, the node's last messages among those that it has parked, and its roll.
It names the mark that the node drew after its loss, so an older one cannot count. It counts once the node's log has all those IDs.
Keepers hold appeals in memory for a day, and each wake renews them. A link still serves as before.

Simulated, with wakes of under 2 s that never overlap:

| Folder | Before | After |
| --- | --- | --- |
| A plain copy | Not in 3 turns | 1 turn |
| A backup | Not in 40 turns | 26 turns, or 32 if each wake is a new process |

A backup's turns are its 40 s for members that it cannot know. Those may not have heard of the keepers, and can only dial it, so the time stays.
It is now stored from 0.25 s on. At 1 s, new processes took 39 turns.

## What still waits

- **A dead keeper,** until it is back or replaced. `TestARecoveryWaitsForADeadKeeperUntilItIsBack` makes it the only holder, so that wait cannot go without breaking the order.
- **No keepers.** If no two phones are ever awake together, nothing can pass between them. A member that is always on could hold appeals as a keeper does. That takes new frames, and is not built.
- **A member with over 32 heads, or with an older release,** answers only on a link.
