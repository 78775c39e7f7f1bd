# What may a moderator's call sign, and when has it succeeded?

## The problem

A Lower voids whatever it does not list. At bd7c819 a ban, a purge, a revocation and a redaction each had their own idea of being up to date, and none looked at its result.
Models acting as testers found five ways to void innocent posts, and about ten to get 204 with no effect. Members of that build must agree with new ones on every verdict, so the rules that judge records could not change.

Package `moderate` now has the steps of all four, over an interface of eight methods. A real node and the drawn histories both implement it.

## What counts as up to date

| Test | Fails when |
| --- | --- |
| `Status.Synced` | The node was cut off a few seconds ago |
| A Sync within the call | Two sleepers wake together, and its timer ends it after 10 s |
| **That, and the node is a witness, or keepers ended it** | See the partition, below |
| Every known member has answered | One member has vanished, for good |

With keepers we first took their Sync for enough. Two new cases on real nodes showed otherwise: it brings [no silent member's join](bugs/revocation-misses-joiner.md), and [nothing that they refused](bugs/mute-voids-refused-post.md).

## A purge must act before it knows

The first plan was to sync first only if the key is a moderator. But a node that is behind does not know that. Letting the owner's ban go first fails 8 of 400 drawn histories.
Always syncing first would lose the promise that a node which is behind can stop a spammer.

A moderator's ban cannot reach a moderator, whatever its signer knew. So the first ban has that rank, and the owner's own follows the Sync. On a node that is no moderator, the owner appoints a
derived key and demotes it in the same write, keeping just that ban. A member that gets the appointment first lists that key for a moment. In one mixed run, members of bd7c819 gave the same verdicts and members (real).

For the posts that a purge has not seen, "this ban erases what it voids" would be a new verdict. Redacting all that earlier Lowers list would erase bystanders, since `Keep` takes anybody's posts.
So the ban carries a mark, and moderators sign ordinary Redacts as the posts arrive.

## Smaller choices

- A mute that meets a ban succeeds. An error would invite a repeat, which would lift the ban.
- A `Drop` that cannot work is refused, and not turned into a redaction, which cannot be undone.
- Each Lower still lists all posts. Leaning on an earlier list would save quota, but void the posts wherever the later record arrives first.

## The drawn histories

Up to seven members write, go offline, trim, join from now and are restored, and records arrive between the steps of a call. Without `Keep`, no call may void or erase a confirmed post that it did not name, or change
another key's role, whatever it returns. One that succeeds must have its effect. The network and the Sync are modelled there, so `admin_test.go` tests those on real nodes.

They found two faults in the new code: a `Drop` of an unseen post succeeded for a writer (79 of 3,000), and an owner's second unsynced raise passed for a check (seed 7012579, one of 20,000).
After that, 20,000 fresh histories from seed 8000000 passed, with 722,000 calls, and so did 20,000 from 9000000 after later fixes (simulated).

| Rule switched off | Failures in 400 |
| --- | --- |
| Ban an excepted key that keeps a role | 261 |
| Refuse a lowering after a failed Sync | 236 |
| Refuse a `Drop` that cannot work | 206 |
| A lowering never raises | 80 |
| A purge reports lacking history | 79 |
| Refuse an unsynced call that drafts nothing | 76 |
| Refuse a ban without the history | 48 |
| Refuse a revocation after a failed Sync | 44 |
| Refuse to redact a peer | 5 |
| The random ID; reviving a peer's posts; a redaction's Sync | 0 each, so each has a scripted test |

## What no call can know

**A partition with no keepers.** Take two runs in which Ann and Cay are online, and hear nothing from Bob and Dan. In one, those two are switched off for good. In the other they are cut off, and Dan has confirmed
Bob's post. Ann sees the same packets in both. If her mute of Bob ever succeeds in the first, it does in the second, and voids the post. Keeping what arrives later would let a banned key back-date its spam.
The same holds if all holders of a confirmed post are offline. A second call with `Keep` revives the post. Keepers close the gap for what they have kept, since any two share one with any other two.

**Calls that work offline.** A raise loses to a ban that it has not seen, and the records of a moderator that has been demoted unseen are void. A node that is cut off may redact an unseen post of a moderator that it has not heard of, to no effect.
An owner that knows no third member may raise a key that is a moderator elsewhere. The histories excuse these four.
