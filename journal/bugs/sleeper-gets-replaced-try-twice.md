# An app that slept through two mutes showed a text twice

- **Found by** a model that tested [an earlier fix](second-mute-revives-void-try.md) (`cases/retries/sleeper_shows_replaced_try_once.py`).
- **How it showed** (real). An archive had stored a try. While it slept, a mute voided that, the author retried, and a second mute kept the post. It stored the retry too.
- **Cause.** The first try had become a `Repeat`. But at a change an app asks only for verdicts, and that one stood again.
- **Fix.** The verdict has a field `Repeat`, which the archive and the page heed. The inbox keeps `Post` unique.
- **Tried first.** To keep the try `Void` for apps. That passed the case with no change in any app, but members of bd7c819 would have differed on a verdict.
- **Not chosen.** To store `Repeat` when the retry is logged. That follows what the node knew, and an app that lags behind its node would still show both.
  Nor would it find [a first try that is far back or forgotten](../limits-that-were-bugs.md), since the search is the same.
- **Test.** The case, which failed before, and `TestOnlyTheFirstTryThatStandsIsShown`.
- **Cost.** An app that stores messages must heed the new field, or keep `Post` unique.
