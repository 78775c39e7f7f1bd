# A node that was opened asleep sent an earlier run's Resume

- **Found by** a model that compared the promises with those of bd7c819.
- **How it showed** (scripted). After an offline `Resume` and a restart with `Asleep`, the node called its keepers, where it is promised to send nothing.
- **Cause.** That was an exception, made so that no push is lost.
- **Fix.** Only the run in which the app has called `Resume` sends it asleep. [Both promises cannot be kept](../owed-wishes.md#silence-against-pushes).
- **Test.** `TestANodeThatIsOpenedAsleepSendsNoResume`, seen to fail.
- **Cost.** If the app is closed before an offline `Resume` gets through, the channel has no pushes until it next wakes or subscribes.
