# A line that was piped into a channel which another chat had open stayed in the second folder

- **Found by** a model acting as tester, in the check after the fixes.
- **How it showed.** Later runs exited 0, and the line never arrived, in 2 of 2 runs (real, at bd3b109). c127f9f does the same.
- **Cause.** Two default folders then hold the channel, and the first always wins.
- **Fix.** Before a chat opens its own folder, it opens each other free default folder that has unsent lines for its channel, until they are confirmed.
- **A wrong turn.** We first ran those folders beside the chat's own, so as not to delay it. A tester showed within ten minutes that each took the other for a member: with the network down a pipe exited 0, in 4 of 5 runs (real).
- **Not taken.** Choosing the folder with unsent lines first was our first idea. It changes the user's key and history from run to run, needs one run for each such folder, and in a channel with nobody else the two folders would never meet.
- **Two more,** from the next tester. The other folders were opened with the chat's `--listen`, and stored its port, so their invites died. And they were sent under the lock by which chats take turns, so a pipe to another channel waited 40 s.
  They now keep their ports, are sent before that lock is taken, and share one `--wait`. `TestSendingLeftoversTakesNeitherTheirFoldersPortNorAnotherChatsTurn`; cases `chat/two_folders_do_not_share_a_port` and `chat/leftovers_delay_no_other_chat`.
- **Tests.** `TestChatSendsWhatAnotherFolderOfItsChannelHasSaved` and `TestChatTakesNoFolderOfItsOwnForAnotherMember`; cases `chat/saved_line_of_open_channel_arrives` and `chat/own_leftover_confirms_nothing`.
- **Cost.** While there are such lines, a chat starts 3 s later with nobody in reach, and otherwise as late as their confirmation, up to `--wait`.
