# A line pasted before the prompt was sent cut

- **Found by** a model acting as tester, at bd7c819 (`cases/chat/line_pasted_at_start_is_sent_whole.py`).
- **How it showed** (real). Of 6,000 characters, 4,095 arrived.
- **Cause.** Linux cuts a line while it edits lines itself, as it does until the chat takes the terminal.
- **Fix.** The chat asks how much waits when it takes the terminal, and refuses a first line that may have been cut. Taking the terminal sooner would not help a paste from before the process starts.
- **Test.** Seen to fail before: `TestPasteBeforeThePromptIsNotSentCut`.
- **Cost.** Such a line of over 4,000 bytes must be pasted again.
