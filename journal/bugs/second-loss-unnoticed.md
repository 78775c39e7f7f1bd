# A log that lost the same last message twice started no second recovery

- **Found by** a model while it wrote a test for another fix (simulated).
- **How it showed.** After the second loss the node did not recover, so it would have taken a new message that does not follow its last.
- **Cause.** The IDs that a recovery waited for stayed in the settings, so that those which were given up start no other. That also covered those which had come back.
- **Fix.** Only those that never came stay.
- **Test.** `TestSecondLossOfTheSameLastMessageIsNoticed` fails without it.
- **Cost,** by the code and not measured. One more recovery, where it is due.
