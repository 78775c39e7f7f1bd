# Every `Sync` failed after `accept-loss`

- **Found by** a model that tested [the fix that caused it](keeper-mends-for-ever.md) (`cases/bugs/accept_loss_fails_every_sync.py`).
- **How it showed** (real). One keeper alone had two messages, and the first went bad. After `accept-loss` each phone's `Sync` failed, until its app gave that message up.
- **Cause.** The keeper logged the sequel past a gap, and its siblings copied it. That made it kept, so no `Sync` could end without it, and it waited for the lost one.
- **Fix.** If both siblings are heard, whole and undamaged, the keeper makes no gap. It cuts its log at the record, refills, and then deletes what still waits. The refill proves that none of that was kept. In any other case it leaves a gap as before, since the sequels may have been.
- **Rejected,** by argument. Hiding the sequel from the heads hides what it cites, too. Keeping it set aside for good needs a keeper that is neither broken nor mended, in recovery, leaving and trimming alike.
- **A lead that was not the cause.** The command returns while siblings still copy, as it did at bd7c819. That can take hours, and ends by itself.
- **Tests.** `TestAcceptingTheLossOfWhatWasNeverKeptFailsNoSync` fails without the fix. Its first form did not: the sequel was packed into the damaged bundle. `TestSequelsThatMayHaveBeenKeptOutlastAnAcceptedLoss` guards the other side.
- **Cost.** The operator's word now also drops that keeper's copies of the sequels, as emptying its folder would. Their authors still resend them until they are kept. If the siblings are whole only by an earlier `accept-loss`, what that gave up is not salvaged from behind the damage.
