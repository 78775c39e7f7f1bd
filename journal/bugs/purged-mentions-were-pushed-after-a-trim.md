# Purged mentions were pushed after a trim

- **Found by** a model acting as tester (`cases/redaction/purged_mentions_are_not_pushed_after_trim.py`).
- **How it showed** (real). While the push gateway was down, a spammer mentioned Bob ten times and was purged. The keepers' retention then trimmed those posts. When the gateway was back, Bob got all ten pushes.
- **Cause.** A keeper judged a waiting mention by reading its message, and took one that it could not read for one that stands.
- **Fix.** It keeps the author, grant and post of each mention that it remembers, and judges by those. Records are never trimmed.
- **A second way** (simulated, seed 133600113). A mention was pushed without its text if the Redact that had erased it had become void. Such a mention is now dropped, as it already was for other subscriptions.
- **Tests.** `TestARedactedMentionIsNotPushedAfterRetentionHasTrimmedIt` and `TestSeedInWhichErasedMentionsStandAgain` fail without the fixes.
- **Cost.** About 30 bytes more for each mention of the last hour.
