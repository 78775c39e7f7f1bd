# The chat quit with a removal unsent

- **Found by** a model acting as tester, at bd7c819 (`cases/chat/unsent_redaction_is_awaited_or_reported.py`).
- **How it showed** (real). `/remove` in an outage of 3 s said "done", `/quit` exited at once, and the others kept the text.
- **Cause.** The exit went by `Status.Outbox`, which counts no records.
- **Fix.** The exit, and the sending of other folders' leftovers, go by `Status.Owed`.
- **Test.** Seen to fail before: `TestChatWaitsForItsModerationAndSaysIfNobodyHasIt`.
- **Cost.** A moderator who is alone waits for `--wait` at the exit, as after a line.
