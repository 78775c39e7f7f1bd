# Every `Sync` fails after `accept-loss` (open)

- **Found by** a model that tested [the fix that caused it](keeper-mends-for-ever.md) (`cases/bugs/accept_loss_fails_every_sync.py`).
- **How it shows** (real). One keeper alone has two messages, and the first goes bad. After `accept-loss` each phone reports that one missing, and its `Sync` fails until its app gives it up.
- **Cause.** The keeper logs the sequel past a gap, and its siblings copy it. That makes it kept, so no `Sync` can end without it, and it waits for the lost one.
- **Tried, and undone.** Beside two sound siblings, the keeper cut its log at the record, refilled, and deleted what still waited, since none of that had been kept. The case passed. But we had assumed that authors resend until kept. A model acting as tester showed that a leaver takes one keeper for its heir, so four sound, confirmed messages were lost with no report (`accept_loss_deletes_inherited_messages`, real, 3 of 3). That is worse.
- **Rejected,** by argument. Hiding the sequel from the heads hides what it cites, too.
- **Not tried.** The keeper could keep the sequels set aside, count as sound, and name them to visitors as unkept. That would pass both cases. But their only copy would then be outside the siblings' feed, so a refill, a drain and trimming would each need a rule for it.
- **Tests.** `TestAcceptingTheLossOfWhatWasNeverKeptFailsNoSync` is expected to fail. `TestSequelsOutlastAnAcceptedLoss` guards against the undone fix.
