# The chat missed one void line, and counted another twice

- **Found by** a model acting as tester, on real nodes, at 00d65edb.
- **How it showed.** A line that turned void got no note if over 100 messages followed it. Later chats repeated the note for a newer one. After an unban, a pipe whose line was shown exited 1 for the old line, so a script posted twice.
- **Cause.** A chat watched the lines that it happened to show, and knew nothing of earlier chats.
- **Fix.** It searches the log and the outbox for the user's void lines. The folder's file `told-CHANNEL` notes how far it has searched, and which lines it has named. A change that concerns the user starts the search again.
- **Tests.** `TestAVoidLineIsNamedOnceHoweverOld` and `TestAPipeDoesNotAnswerForALineThatAnEarlierOneFoundVoid`, seen to fail before; cases `chat/older_void_line_is_reported` and `chat/resend_after_ban_exits_0_if_shown`.
- **Cost.** In an owned channel the first chat reads the whole log, and so does each mute or ban of the user. After a chat that was killed, the next repeats its notes.
