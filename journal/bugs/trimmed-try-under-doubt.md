# A trimmed try does not count if some try could be void (open)

- **Found by** seed 701606 of `--attached`.
- **How it showed** (simulated). After a revocation, a phone that trims was shown a post twice, with no `Repeat`.
- **Cause.** The store had the earlier try among its trimmed IDs. But where a try under some grant would be void, `triedBut` looks for one under another, and only in the log. The record of trimmed IDs names no grant.
- **Fix.** None yet. Counting the trimmed try would hide the retry of a void one from everybody, which is worse. An exact answer needs the grant in that record, which changes its format.
- **Test.** `TestSeedsThatShowOpenBugsOfKeepers`, which is expected to fail.
