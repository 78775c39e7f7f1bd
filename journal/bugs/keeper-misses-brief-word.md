# Keepers never heard a brief waker's word on a missing message

- **Found by** seed 55000132 of `skein-lab fuzz --brief`.
- **How it showed** (simulated). Keepers parked a message for good, and a visitor was never told of it. Its only reader had given up its parent, and trimmed it.
- **Cause.** With nothing to deposit, that reader gives its word only in a search. The keepers' search rested for up to 10 minutes, and so never ran during its short links.
- **Fix.** A keeper's search rests as briefly as a visitor's.
- **Test.** Seen to fail before: that seed, in `TestSeedsThatHaveStrandedBriefSleepers`.
- **Cost,** by the code. A few frames on each link about once a minute, for each missing ID.
