# With silent keepers, a phone whose wakes were under 3 s never began a search

- **Found by** running seed 50084 of `skein-lab fuzz --brief` at many timings. In some of them the keepers move away, and answer no call. All figures are simulated.
- **How it showed.** Phones kept messages parked behind a lost one for over 20 minutes, and reported nothing missing.
- **Cause.** A gap opens once its ID has been awaited for two looks, which takes 3 s, or at once if two keepers have denied it. Silent keepers deny nothing.
  A wiped phone that knew the keepers only from its invite had nobody to ask at all.
- **Fix.** Silent keepers count as denying once a neighbour has answered, as keepers that have lost the channel already did. A member that knows its keepers only by name searches at once for each gap that has outlasted a sleep.
- **Tests.** `TestSilentKeepersCountAsDenyingOnlyIfANeighbourAnswers`, seen to fail, and `TestAMemberWithNoClientSeeksTheGapsThatOutlastASleep`, which tests new calls and so could not run before.
