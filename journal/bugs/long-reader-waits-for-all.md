# After damage, a member with a long log that had never sent waited for every member

- **Found by** a model, by reading, and then shown in the simulator.
- **How it showed.** The end of a reader's log was cut off, and a neighbour brought it back at once. With a third member away, its sends were refused until `GiveUp`.
- **Cause.** A folder of format 2 does not say whether it has sent, so an outbox with any entry stood for that. But sealing a segment writes an entry too.
- **Fix.** If the folder does not say that it has sent, and has [synced heads](../notes-are-synced.md), it waits for those alone. They follow any message of its own.
- **Test.** `TestReaderWithALongLogWaitsOnlyForWhatDamageTook`, which fails without the fix.
- **Cost.** None. A folder with no such note waits as before.
