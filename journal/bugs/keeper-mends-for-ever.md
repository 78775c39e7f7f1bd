# A damaged record that nobody else had stopped its channel

- **Found by** a model acting as tester, at bd7c819 (`cases/keepers/keeper_goes_on_without_damaged_record.py`).
- **How it showed** (real). Four bytes went bad in a record that only one keeper had, and that was never kept. That keeper stayed broken after a give-up and `accept-loss`. Once keepers no longer gave up what a sibling cannot serve, its two siblings also stayed filling, so the channel was not kept at all.
- **Cause.** A start had to copy all that both siblings named, even what one could not supply. And `accept-loss` acted only on shards that were comparing.
- **Fix.** A report names a channel's damaged IDs. A keeper with a whole disk that lacks nothing else counts after five more fetches. One that has lost its folder still waits, since the record may have been kept there. `accept-loss` gives up damaged records whose search has failed, and the command repeats itself until no keeper is mending.
- **Rejected,** by argument. Passing the record at the siblings would make its sequel a head, and fail every `Sync`. Going by a failed search alone would excuse a sibling that is only out of reach.
- **Tests.** `TestADamagedRecordThatWasNeverKeptStopsNoOtherKeeper` and `TestADamagedRecordThatMayHaveBeenKeptWaitsForTheOperator` fail without the fix.
- **Cost.** One byte for each channel in a report. If one holder of a kept message is rolled back while the other's copy is damaged, only the damaged keeper's status reports the loss. A keeper of an earlier release names no damage, and gives none up.
- **Left.** [Every `Sync` can fail after `accept-loss`](accept-loss-fails-every-sync.md), until the app gives the record up too.
