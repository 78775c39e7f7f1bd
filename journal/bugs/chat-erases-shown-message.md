# `skein chat` erased a message that arrived with an Enter

- **Found by** a model acting as tester, on real nodes, in tmux.
- **How it showed.** While lines were pasted into a busy chat, 3 to 8 messages in 30 s were in the log and never on the screen.
- **Cause.** After an Enter the chat moves up and erases the typed line. A message that was written between the two was erased in its place.
- **Fix.** Output waits while the editor handles a key, up to the end of the erasing.
- **Cost.** None that can be seen.
- **Test.** `TestMessageThatArrivesWithAnEnterIsNotErased` failed without the lock. The case `chat/terminal_keeps_every_shown_message` passes.
