# Two chats that started together locked each other out

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** Two folders had one channel, and only the second had another. Two pipes started together, one for each channel. In 5, 10 and 13 of 20 pairs one exited 1, and its line was not saved. At 366cc61 none did.
- **Cause.** Our fix 22a3e6d looked for unsent lines before taking `chat.lock`. That look locks each other folder of the channel for a moment.
- **Fix.** The look is made in a turn, which is given up only to wait for a confirmation.
- **Tests.** `TestChatLooksIntoOtherFoldersOnlyInItsTurn`; case `chat/concurrent_chats_do_not_lock_each_other_out`.
- **Cost,** by the code and not measured. Chats that start together look into the folders one after another.
