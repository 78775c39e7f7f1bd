# A follower stayed strained for good, and could wait at a gap

- **Found by** `cases/load/crowd_stays_jammed.py`. In one run of three, one phone of 600 never got its last 390 messages, in two idle minutes.
- **Cause.** That run left no trace of the phone, so we read the code, and found two faults that together give this. Each has since been shown in a test.
  An empty summons has no bytes, and a watch took that for "unchanged". So a phone that had once heard that its keepers lag went on believing it, stayed out of the mesh, and read at intervals.
  Between two such reads it asked a keeper only for IDs under the heads of its last look, and so never for a later gap.
- **Fix.** A watch takes an empty summons like any other. A follower that reads at intervals asks its keeper for any gap.
- **Tests.** `TestAFollowerHearsThatItsKeepersNoLongerLag` and `TestAFollowerThatReadsAtIntervalsFillsAGap`, both seen to fail.
