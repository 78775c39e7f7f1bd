# A skip reported a gap for a message that had arrived

- **Found by** a pinned drawn seed, once previews and the latest feed met (simulated, before any release).
- **How it showed.** The app got three messages in order and unmarked, and was told that it had skipped them.
- **Cause.** A skip chooses its gaps, stores them, and takes effect after that commit. Messages that arrived in between were delivered as usual, and still became gaps.
- **Fix.** When a skip takes effect, it leaves out the IDs that the log has. The list on disk is written again, after the log's sync. A crash between the two writes can still list such an ID.
- **Not checked.** An ordinary give-up has the same window. It is much less likely to be hit, because nobody has supplied its ID for half a minute.
- **Test.** `TestASkippersOwnMessageEntersItsLogBeforeItsAnswers` failed without the fix.
