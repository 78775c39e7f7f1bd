# A key that is retried after `GiveUp` has ended a recovery posts twice (open)

- **Found by** a model acting as checker. `cases/bugs/retry_after_give_up_posts_twice.py` shows it on real nodes.
- **How it shows.** A node is restored while the only holder of its last message is off. The app gives the wait up, and retries that message's key. When the holder returns, the text is in the log twice.
- **Cause.** The node has no trace of the key, and the app has told it to go on. It [cannot tell](bug-recovery-ends-too-early.md) that retry from a first try.
- **Not tried.** Readers could drop the second message with one stamp. But only its author can check a whole stamp, the app would hold an ID that is in no log, and readers would differ in which of the two they keep.
