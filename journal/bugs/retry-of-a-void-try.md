# The retry of a void try was shown to nobody

- **Found by** a model acting as tester, at bd7c819 (`cases/retries/retry_of_void_try_is_shown_once.py`).
- **How it showed** (real). A muted author's try was void. Unmuted, and in a folder that had forgotten it, he retried. That was confirmed and kept, and readers got one `Void` and one `Repeat` entry.
- **Cause.** The store marks a repeat by its post alone, but a verdict also depends on the grant that a try was written under.
- **Fix.** For a repeat that stands, the policy names the author's grants under which that post is void. If there are any, the store looks for an earlier try under another grant. Judging by the grants alone would have been simpler, but would show every retry of a once muted author twice.
- **Test.** Seen to fail before: `TestOnlyTheFirstTryThatStandsIsShown`, which also checks that a third try is a repeat.
- **Cost,** by the code. Such a repeat reads the records between the two tries. If the earlier try is trimmed and may have been void, the retry is shown, since twice is the lesser harm.
- **Since.** A later mute [revived the void try](second-mute-revives-void-try.md).
