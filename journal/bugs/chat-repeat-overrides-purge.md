# A second /purge said "done" with posts left

- **Found by** a model acting as tester, at bd7c819 (`cases/chat/second_purge_erases_before_it_says_done.py`).
- **How it showed** (real). Nine of ten posts kept their text.
- **Cause.** Any second command about a key got `Keep()`, which skips the sync and hides `ErrPartial`. So a `/ban` after a failed mute was forced too.
- **Fix.** `/purge` never overrides. The others do only if the same command meets `ErrPartial` twice.
- **Test.** Seen to fail before: `TestOnlyTheRepeatOfALoweringOverrides`.
- **Cost.** The repeat first tries to sync again.
