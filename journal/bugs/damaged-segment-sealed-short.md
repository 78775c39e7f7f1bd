# An age limit sealed a damaged segment short

- **Found by** a model that read the code. It was shown in a test, and not on real nodes.
- **Cause.** If a full disk has no room for a remnant, the last segment waits as it is, with whole records after its damage. An age limit closed it meanwhile, and a commit sealed it at the damage. After a restart those records were out of reach.
- **Fix.** No segment closes while the log has yet to be cut back.
- **Test.** `TestAgeLimitSealsNoSegmentThatHasYetToBeCutBack`, which fails without it.
- **Cost.** That segment does not expire until the disk has room for its remnant.
