# Two chats that start together can lock each other out (open)

- **Found by** a model acting as tester, on real nodes.
- **How it shows.** Two folders have one channel, and only the second has another. Two pipes start together, one for each channel. In 5, 10 and 13 of 20 pairs one exits 1, and its line is not saved. At 366cc61 none did.
- **Cause,** from the code. It came with 22a3e6d. A chat looks for unsent lines before it takes `chat.lock`, which opens and so locks each other folder that has its channel, even with an empty outbox. Holding the turn for that look, and giving it up only to wait for a confirmation, is the first thing to try.
- **State.** No fix has been tried.
- **Test.** The case `chat_locks_other_chats_folder`, which is expected to fail. Its control passes.
