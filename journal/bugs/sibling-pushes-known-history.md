# A keeper that had a subscription from a sibling pushed old history

- **Found by** a model acting as tester (`cases/pushes/attach_pushes_no_known_history.py`).
- **How it showed** (real). A member attached and subscribed while its packets to one keeper were lost. It was pushed a message that it had long had.
- **Cause.** [The heads that a first subscription names](attach-pushes-old-history.md) stayed with the keepers that it reached. The device's next word also erased them.
- **Fix.** They follow the row to siblings, in the form of an expired row, which keepers of bd7c819 drop. Putting them in the mark would have changed what is stored.
- **Test.** `TestAKeeperThatHasASubscriptionFromASiblingPushesNoOldHistory`, seen to fail.
- **Cost.** A copied row has about 60 bytes more, by the code.
