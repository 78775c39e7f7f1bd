# Both examples died at the first redaction

- **Found by** a model acting as tester, at bd7c819 (`cases/api/examples_outlive_moderation.py`).
- **How it showed** (real). Each exited with a `KeyError` at every start. By reading: `inbox.py` dropped a repeat whose first try was trimmed unread, and a muted `archive.py` exited at a ping.
- **Cause.** They took every entry for a message.
- **Fix.** They keep each message's header, judge those that a change names, and store its position. The inbox goes by the posts that it has, and keeps its user's void text as a refused draft.
- **Test.** Seen to fail before: `TestExamplesFollowModeration`, `TestRepeatIsStoredIfItsFirstTryWasNeverRead`.
- **Cost.** New tables beside the old. A message that an earlier version stored, and that the node has trimmed, cannot be judged.
