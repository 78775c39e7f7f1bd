# The chat posted a typed command beside a paste

- **Found by** a model acting as tester, at 6e150167 (`cases/chat/command_after_erased_paste_is_not_posted.py`).
- **How it showed** (real). `/ban` was typed after the rest of a paste had been erased, or `/remove` before a paste (`chat/command_before_paste_is_not_posted`). Each was posted.
- **Cause.** Our fix for pasted lines took any line that a paste had touched for text.
- **Fix.** A slash that is typed while the line may be empty begins a command.
- **Test.** Seen to fail before: `TestPastedLinesAreNoCommands`.
