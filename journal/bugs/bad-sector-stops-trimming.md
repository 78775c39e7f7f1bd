# A sector that never read again stopped trimming and GiveUp for good

**Found by** a model acting as tester, as a lead, in the change that made [a failed read a fault](read-error-taken-for-absence.md).

**How it showed.** With one bad sector and no neighbour to mend it, the fault never ended. The channel trimmed nothing more, and its app could not give the record up.

**Cause.** The fault waited for the same bytes to be read, and nothing else could end it.

**Fix.** A file is written off once its reads have failed for five minutes, while a probe writes, syncs and reads another. Its unreadable blocks then show as zeros, so the
rules for damage apply: it is mended, reported missing, given up or trimmed (`internal/store/badsector.go`). A disk that fails all reads, or all opens, never gets that far.
Writes to such a file fall back to whole blocks, since the system must read a block to write a part of it.

Writing zeros over the sector would have been simpler. It would also destroy bytes that may yet come back, without the app's consent.

**Tests.** `TestSectorThatNeverReadsBecomesDamage` and `TestFileThatNeverReadsIsInTheEndReportedMissing` fail without the fix. `TestNothingIsWrittenOffWhileTheWholeDiskFails` guards the other side.
All are simulated: no real bad sector was tried.

**Not covered.** A restart begins the five minutes again. A bad sector in a file that a start must read, such as the last segment, sets the channel aside.

**Cost,** by the code and not measured. Trimming and `GiveUp` still wait those five minutes, and the probe takes a sync.
