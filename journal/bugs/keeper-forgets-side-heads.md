# A visitor never heard of a trimmed side branch

- **Found by** seed 83080146 of `skein-lab fuzz --brief`.
- **How it showed** (simulated). A phone neither got one message nor reported it as a gap.
- **Cause.** Nothing cited the message, and all its holders had trimmed it. The keepers passed it with 40 other IDs, and named only the latest 16 to visitors.
- **Fix.** A keeper names as many as it lists gaps, which is 256.
- **Test.** `TestAKeeperNamesAnExpiredSideBranchAfterManyLaterOnes`, seen to fail before, and the seed.
- **Cost,** by the code. An answer to a look has about 22 bytes more for each further one. Past 256 gaps the fault remains.
