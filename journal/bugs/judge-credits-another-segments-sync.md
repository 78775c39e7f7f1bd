# The simulator took one segment's sync for another's

- **Found by** a drawn seed, at bd7c819.
- **How it showed.** In seed 46732460 with `--keepers`, an app's position turned stale, and the simulator saw no cause.
- **Cause.** It kept one durable mark for each log. The last sync was of the segment being sealed, so the new segment's mark was lost with the power. Rot then hit its first record, which passed for a torn write. The node cut the log and began a recovery, as documented.
- **Fix.** The simulator keeps a mark for each segment. The product is unchanged.
- **Tests.** The seed passes on bd7c819 with it.
- **Cost.** None.
