# A line that the chat called unsent was sent at the next start

- **Found by** a model acting as tester, at bd7c819 (`cases/chat/refused_line_arrives_once_when_resent.py`).
- **How it showed** (real). The disk said at the sync that it was full. The user typed the line again, and it arrived twice.
- **Cause.** `ErrFull` stood both for a write that was refused and for a sync that failed after the write.
- **Fix.** `Send` marks the second, and the chat says "may have been saved". A pipe remembers that through its retries.
- **Test.** Seen to fail before: `TestLineIsCalledUnsentOnlyIfTheDiskCannotHaveIt`.
- **Cost.** None.
