# The examples lost what a mute had made void

- **Found by** a model acting as tester, on real nodes, at 00d65edb.
- **How it showed.** After lifted mutes at 20% loss, 22 of the archive's 64 pongs were void and never sent again. Reading the inbox then showed that it dropped its user's text if the node had trimmed that.
- **Cause.** The archive took a send for done once it was saved or refused. The inbox deleted its own copy before it asked the node for one.
- **Fix.** A pong is a row, owed again when its post turns void or is refused. That post is the next key, so a crash still repeats nothing. The inbox uses its own copy.
- **Tests.** `TestArchiveAnswersAgainOnceItMayWrite` and `TestInboxKeepsTheTextOfAMessageThatTurnsVoidAfterItsTrim`, seen to fail before; case `retries/archive_answers_once_after_void_answer`.
- **Cost.** In an owned channel the archive syncs for up to 3 s before a pong. If a moderator later keeps a void pong, that ping has two.
- **A fault of this fix,** found by a model that tested it. A void pong that came to stand before the mute ended was sent again (`retries/archive_answers_once_after_void_mute`, its only test). It is now no longer owed.
