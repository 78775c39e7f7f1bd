# Every `Sync` fails after `accept-loss` (open)

- **Found by** a model that tested [the fix that caused it](keeper-mends-for-ever.md) (`cases/bugs/accept_loss_fails_every_sync.py`).
- **How it shows** (real). One keeper alone has two messages, and the first goes bad. After `accept-loss` each phone reports that one missing, and its `Sync` fails until its app gives it up.
- **Cause.** The keeper logs the sequel past a gap, and its siblings copy it. That makes it kept, so no `Sync` can end without it, and it waits for the lost one.
- **Tried, and undone.** Beside two sound siblings, the keeper cut its log at the record, refilled, and deleted what still waited, since none of that had been kept. The case passed. But we had assumed that authors resend until kept. A model acting as tester showed that a leaver takes one keeper for its heir, so four sound, confirmed messages were lost with no report (`accept_loss_deletes_inherited_messages`, real, 3 of 3). That is worse.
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
