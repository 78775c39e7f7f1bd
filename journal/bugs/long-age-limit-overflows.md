# An age limit over 146 years trimmed damaged history at once

- **Found by** a model acting as tester, from the code. The test then showed it.
- **How it showed.** With such a limit and a byte limit, a damaged segment was trimmed without the wait to be mended.
- **Cause.** The wait ends at twice the limit, and twice that duration is negative.
- **Fix.** The store takes a longer limit as 146 years. That costs nothing before then.
- **Wrong guess.** The first test failed with the fix too. It had set the byte limit before sealing added the index, so the log really was twice over it.
- **Test.** `TestLongestAgeLimitMakesNoDamagedSegmentOverdue` failed without the fix.
