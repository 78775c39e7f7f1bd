# Several borrowers pushed out each other's loans

- **Found by** a model acting as tester, as a lead.
- **How it showed** (real, two runs). With six sleepers at different depths of 10 MB of expired history, two got nothing in six rounds.
- **Cause,** by the code. The newest loan pushed out the oldest, whether or not its borrower had been.
- **Fix.** [Each wish has a share](../loans-from-the-bottom.md) of the room.
- **Test.** `TestSixSleepersAtDifferentDepthsAllGetOn`, seen to fail before.
- **Cost.** With many wishes, each moves less in a turn.
