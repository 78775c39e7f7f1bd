# A line that is piped into a channel which another chat has open stays in the second folder (open)

- **Found by** a model acting as tester, in the check after the fixes.
- **How it showed.** Later runs exited 0, and the line never arrived, in 2 of 2 runs (real, at bd3b109). c127f9f does the same.
- **Cause.** Two default folders then hold the channel, and the first always wins.
- **State.** No fix has been tried. A folder with unsent lines should come first.
- **Test.** `cases/bugs/chat_strands_line_of_open_channel.py`, which is expected to fail.
