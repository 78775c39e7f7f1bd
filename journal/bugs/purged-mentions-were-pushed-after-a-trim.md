# Purged mentions were pushed after a trim

- **Found by** a model acting as tester (`cases/redaction/purged_mentions_are_not_pushed_after_trim.py`).
- **How it showed** (real). While the push gateway was down, a spammer mentioned Bob ten times and was purged. The keepers' retention then trimmed those posts. When the gateway was back, Bob got all ten pushes.
- **Cause.** A keeper judged a waiting mention by reading its message, and took one that it could not read for one that stands.
- **Fix.** It keeps the author, grant and post of each mention that it remembers, and judges by those. Records are never trimmed.
- **Test.** `TestARedactedMentionIsNotPushedAfterRetentionHasTrimmedIt` fails without the fix.
- **Cost.** About 30 bytes more for each mention of the last hour.
