# On a full disk `Discard` failed, left anyway, and kept the text

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** After a kill, with 30 channels, it gave 507, and the text stayed in the journal (real).
- **Cause.** A journal that a start has found takes no entries, and emptying it needs room.
- **Fix.** The folder's items are then turned into releases where they stand, one half of a zone at a time. Our first version kept the note of an entry whose write had failed, and released its append: seed 302 of `TestNoFailureOrCrashLosesACommit` showed that. Such an entry now goes whole. A file system that needs room to overwrite can still refuse.
- **Tests.** `TestScrubNeedsNoRoomAndLosesNothingElse`, with a power cut at each step; case `disk_full/discard_works_with_full_journal`.
- **Cost.** Up to eight syncs, on a full disk only.
