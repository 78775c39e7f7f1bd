# After an upgrade from format 1, the message before a stranded burst was a gap

- **Found by** a model that checked changed tests, in 1 of 41 runs of `upgrade/format1_read_messages_are_no_gap` at bd7c819.
- **How it showed** (real). One gap named a message that the app had read. The case stranded its burst only if trimming won a race against confirming. With the other member away it always does, and the gap came in 3 of 3 runs.
- **Cause.** The other member's head was the last message before those that it had missed. The author had trimmed that one, and [only messages in the outbox](upgrade-reports-read-messages.md) counted as had.
- **Fix.** So does what they cite. A first try looked in the outbox when the head arrived. It failed 4 of 6 runs, probably since the citing message was confirmed by then. The start now notes them.
- **Test.** `TestWhatASavedMessageOfFormat1CitesIsNoGap`, seen to fail. The case passes 6 of 6.
- **Left.** The note is in memory, among the latest 4,096. Without it the message is reported as before.
