# A line that was piped into a channel which another chat had open stayed in the second folder

- **Found by** a model acting as tester, in the check after the fixes.
- **How it showed.** Later runs exited 0, and the line never arrived, in 2 of 2 runs (real, at bd3b109). c127f9f does the same.
- **Cause.** Two default folders then hold the channel, and the first always wins.
- **Fix.** A chat also opens each other free default folder that has unsent lines for its channel, and closes it once they are confirmed.
- **Not taken.** Choosing the folder with unsent lines first was our first idea. It changes the user's key and history from run to run, needs one run for each such folder, and in a channel with nobody else the two folders would never meet.
- **Tests.** `TestChatSendsWhatAnotherFolderOfItsChannelHasSaved`; case `chat_strands_line_of_open_channel`.
- **Cost.** While such lines are unconfirmed, a chat ends no sooner than `--wait` after its start, unless it is interrupted.
