# After a skip, damaged history was never fetched again

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A bad sector took 19 messages that a phone had logged before a skip. It never got them back, and reported nothing (real, 3 of 3 runs).
- **Cause.** The skip's cut covers the keeper's whole older log, and so also what the member had. The lost messages passed for skipped ones, and their cites were ignored.
- **Fix.** While a member recovers, the cites of such a bundle become automatic gaps, and are refilled. The refill stops at the skip's own gaps. A bundle in a remnant no longer waits for skipped cites, since that led into the backlog.
- **Tests.** Both forms of `TestHistoryFromBeforeASkipIsFetchedAgainAfterDamage` fail without the fix. The case is `disk_damage/history_before_a_skip_outlasts_bad_sector`.
- **Cost.** That history comes back newest first, marked `Late`, at the pace of a refill. If the damage also takes a stray message of the backlog, the backlog under that comes too. What 0fe3b940 has already lost in this way is not found, since it cannot be told from the backlog.
