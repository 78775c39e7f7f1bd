# A pipe that had sent a line exited 0 while a message was missing

- **Found by** a model acting as tester, at bd7c819 (`cases/chat/exits_1_while_message_is_missing.py`).
- **How it showed** (real). It reported the missing message, and still succeeded.
- **Cause.** Only a pipe that had sent nothing looked at the history at its end.
- **Fix.** Every pipe without `--follow` waits for what is missing, and fails if that does not come.
- **Test.** Seen to fail before: `TestPipeThatSentALineFailsWhileAMessageIsMissing`.
- **Cost.** Such a pipe uses all of its second `--wait`.
