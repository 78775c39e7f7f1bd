# A mark that a full disk refused was never written again

**Found by** a model acting as tester, in the simulator: seed 730295 of the third release.

**How it showed.** After a full disk, a kill and one bad byte, an app's position went stale, where the record should have been mended in place.

**Cause.** The disk refused to overwrite the log's header, and the error was dropped. Damage past the old mark then looked like a torn write.

**Fix.** A commit that cannot write the mark fails, so the app reads nothing past it. A start that has no room for the mark reports a disk error, and the probe writes the mark once there is room.

**Tests.** `TestMarkThatAFullDiskRefusedIsWrittenOnceThereIsRoom` failed before the second change. `TestAppReadsNothingPastAMarkThatCannotBeWritten` covers the first, which was made earlier.
The seed no longer replays, since the protocol has changed.

**Cost.** On a full disk that refuses overwrites, the last bundles are fetched again.
