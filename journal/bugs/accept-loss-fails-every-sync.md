# Every `Sync` fails after `accept-loss` (open)

- **Found by** a model that tested [the fix that caused it](keeper-mends-for-ever.md) (`cases/fleet_operations/sync_works_after_accept_loss.py`).
- **How it shows** (real). One keeper alone has two messages, and the first goes bad. After `accept-loss` each phone reports that one missing, and its `Sync` fails until its app gives it up.
- **Cause.** The keeper logs the sequel past a gap, and its siblings copy it. That makes it kept, so no `Sync` can end without it, and it waits for the lost one.
- **Tried, and undone.** Beside two sound siblings, the keeper cut its log at the record, refilled, and deleted what still waited, since none of that had been kept. The case passed. But we had assumed that authors resend until kept. A model acting as tester showed that a leaver takes one keeper for its heir, so four sound, confirmed messages were lost with no report (`fleet_operations/accept_loss_keeps_inherited_messages`, real, 3 of 3). That is worse.
- **Rejected,** by argument. Hiding the sequel from the heads hides what it cites, too.
- **Not tried.** The keeper could keep the sequels set aside, count as sound, and name them to visitors as unkept. That would pass both cases. But their only copy would then be outside the siblings' feed, so a refill, a drain and trimming would each need a rule for it.
- **Tests.** `TestAcceptingTheLossOfWhatWasNeverKeptFailsNoSync` is expected to fail. `TestSequelsOutlastAnAcceptedLoss` guards against the undone fix.

## A second look

Three more designs were worked through on paper, and none was built. As things stand the failure is at least true: two keepers have the sequels, so they are kept, and the log lacks them.
Every fix must therefore either keep confirmed messages on the one disk that has just gone bad, or make "on two keepers' disks" differ from "kept".

| Design | Why not |
| --- | --- |
| Whole siblings never pass the record, and leave the sequels parked. A look ends on any two keepers, so theirs would do. | The only stored copy stays on the bad disk. Their debt to that keeper is never paid, which holds up their copying of its later heads. `Sync` fails again whenever one of them is down. |
| Siblings log the sequels, and leave them out of their heads until they give a receipt for one | It fails again once a sibling is down or replaced, since a refilled keeper cannot know what its predecessor gave receipts for. |
| All three hide a list of sequels, copied in the annex, and name them as unkept | This is the one that would work. It needs proof that no sibling had them, also when a sibling's copy is damaged, and every path that gives a receipt must refuse a hidden ID. A mistake there is a false `Kept` or a false `Sync`, which is worse than the present fault. It also helps only until the first app gives the record up and writes, since that message is kept and follows the sequels. |

## A third look: the rule

This too is by argument and from the code. Nothing was built.

**The third design is not enough either.** A keeper that packs deposits cites the heads of its log (`batch.Chain.Pack`), so its next packed bundle follows the hidden sequels, and is kept. The packer and the summaries on links would need the list too.

**So the rule cannot be about which heads a keeper names.** Receipts, heads, packing and pushes all derive from the log, and whatever two logs hold is kept. A member may pass the lost record only when its own app says so, and a `Sync` promises all that is kept.
Once the sequels are in two logs, a failing `Sync` is therefore the only true answer. The rule has to be about what enters a log:

> A keeper logs a message past a lost record only if the message may have been kept, or if a member that has given the record up deposits it. The operator's word lets a keeper go on. It does not make anything kept.

That leaves receipts and heads as they are, so it cannot cause a false `Kept` or a false `Sync`. The undone fix had this half right, and its test for two whole, undamaged siblings can be used again.
What it lacked is a place for the sequels, which may be the only copies of confirmed messages. They need a durable store outside the log, with these properties:

- Siblings copy it, and a refill and a drain wait for it, as for the annex.
- A visitor is told of its heads as of unkept messages, and can fetch from it by ID.
- Retention, redactions and the quota apply to it.
- A sequel moves into the log once the lost record comes, or a member disclaims it.

The keeper's remnants do only the fetching by ID. Leaving the sequels there would pass the case, but a drain or a second fault of that disk would then lose them with no report.

## A fourth look: one design built and dropped, and a safer one on paper

**Members follow the operator** ([patch](../patches/members-pass-an-accepted-loss.patch)). Keepers store the IDs that `accept-loss` gives up, and copy them in the annex. A member that waits for one is told so, reports a durable gap, and goes on.
It took about 200 lines. The case passed (real, one run), and so did the Go test, also with the damaged keeper down and with each folder lost in turn.
We dropped it, because an app that never gives anything up could then get a reply before its question. That promise matters more than this `Sync`, whose failure is true.

**A `Sync` skips what has no receipt** (not built). "Kept" would then mean that two keepers have given receipts, and no longer that two have it on disk. One list for the whole fleet needs a proof about the siblings' past, and races with a
deposit that they are about to confirm. Refusing receipts for the list would make `WaitKept` fail for ever at a member that has given the record up. A proof by each keeper for itself has neither fault:

1. A keeper notes each message that follows an open hole, if it first logs that message while it counts. It has then given no receipt for it. The damaged keeper, a refilled one and one of an earlier release note nothing.
2. Before any receipt for a noted message, it stores a mark for that hole, which voids the notes. The marks are in the annex, so a rollback cannot bring the notes back.
3. Asked by a member that waits at the hole, it replaces its noted heads by what they cite. Any two keepers include one that gave a receipt, so no kept message is skipped.

It is still only a part of a fix. `Sync` fails again when either sound keeper is down or replaced, and as soon as one app gives the record up and writes. And a push could announce a message that the next `Sync` does not bring.

## A fifth look

Another model read the case and the four looks, and found no safe fix either. It tried one further idea on paper: a `Sync` could succeed if all that it lacks is parked behind a reported ID.
But that also passes a kept question that two keepers have lost, so the app would be told that it has everything while it lacks a confirmed message. The expected failure stays.

## Why it stays open

Four rules meet here, and a `Sync` that succeeds would have to break one:

1. The sequels may be the only copies of confirmed messages, so after `accept-loss` they must reach a second keeper (`TestSequelsOutlastAnAcceptedLoss`).
2. A message is kept once two keepers have it on disk.
3. A `Sync` by keepers has every kept message in the log.
4. A member logs nothing past a missing message until its own app gives that up.

The designs above each break one of them, or redefine "kept" with a second store at keepers. That store is a new feature, and helps only until one app gives the record up and writes.

## A proof

Call the lost message L and its sequel S. The case wants Bob's `Sync` to succeed while his app gives nothing up. Whatever the keepers do, either two of them end up with S on disk, or at most one does.

- **Two have it.** Then S is kept, as the released manual defines that, and a `Sync` by keepers that succeeds has S in Bob's log. S cites L, which nobody has. A member with default settings logs nothing past a missing message unless its app gives that up. So the `Sync` must fail.
  A second store, a list of hidden heads or a count of receipts only changes what "kept" means, which weakens the promise. The design that was built lets Bob pass L, which breaks the other one.
- **At most one has it.** That is the disk which has just gone bad, and S may be a confirmed message whose author has left. `TestSequelsOutlastAnAcceptedLoss` forbids that, since the undone fix lost such messages.

So no design passes both the case and that test without changing a released promise. The sentence that the case quotes, that a missing message which was never kept does not fail a `Sync` by keepers, cannot hold in general either.
If any member gives L up and writes, its message is kept and follows L, and the first branch applies with no operator involved. The sentence is true only while no kept message follows the missing one.
