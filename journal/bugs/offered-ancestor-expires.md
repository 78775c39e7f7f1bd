# A holder trimmed the ancestors of a gap while they were being fetched

- **Found by** drawn seed 240191 with `--overrun`, which no longer replays it. A model then scripted it.
- **How it showed** (simulated). A member returned to a gap, whose 20 ancestors only a member three links away held. If they had up to 10 s left there, it got none; with 15 s, two; with 20 s, all but one. The gap was reported.
- **Cause.** Ancestors are fetched from the newest, and expire from the oldest.
- **Fix.** While a member offers old heads, its age limit is longer by an eighth, and by 45 s at most.
- **Test.** `TestAHolderKeepsTheAncestorsThatItOffers`, seen to fail before. With 5 s left, all now arrive.
- **Cost.** Text can stay that much longer.
- **What is left.** What expires before the search has come, and what a byte limit takes. See [the limits](../limits-that-were-bugs.md).
