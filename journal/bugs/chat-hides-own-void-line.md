# The chat hid its user's void line, and a pipe exited 0

- **Found by** a model acting as tester, at bd7c819 (`cases/chat/line_after_unmute_is_sent_or_reported.py`, `cases/chat/exits_0_only_if_line_is_not_void.py`).
- **How it showed** (real). A line written before the news of a mute reached nobody, and nothing said so.
- **Cause.** The chat hid its user's void messages like anybody's, and took an empty outbox for success. No call gave their text.
- **Fix.** The chat watches its user's lines, and prints each that turns void. A pipe then exits 1. See [the design](../telling-an-author.md).
- **Test.** Seen to fail before: `TestTheAuthorOfAVoidLineIsTold`, `TestOnlyItsAuthorGetsTheTextOfAVoidMessage`.
- **Cost.** In an owned channel the chat keeps 20,000 IDs at most, and reads those messages again at each change that names its key.
- **A wrong first form.** The text first came back in `Payload`. An app that follows bd7c819's manual copies that after a change, and so kept void texts (`cases/promises/documented_phone_app.py`). It now has a field of its own.
