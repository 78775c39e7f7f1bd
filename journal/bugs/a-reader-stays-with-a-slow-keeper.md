# A catch-up stayed with a keeper that had stalled or crawled

- **Found by** two testers, which were models. A phone stopped at message 56 of 200 beside two sound keepers, and a `Sync` of 60 s failed. It was the same when that keeper's uplink fell to 0.2 Mbit/s.
- **Cause.** A read from a mirror or a helper had a deadline, and one from a seat had none. The test for a stalled read averaged over the whole read, so each megabyte bought 170 s of silence.
- **Fix.** [One deadline](../a-deadline-for-each-read.md) serves all three, a slow read tries another holder, and rates are taken over the last 2 to 4 s. The case now ends in 9 s, or 12 s with the slow uplink (real).
- **Tests.** `TestAReaderLeavesAKeeperThatStopsOrCrawlsInTheMiddleOfABacklog`, `TestWakesThatAreShorterThanTheDeadlineAvoidASickKeeper`, `TestTheNextRunAvoidsAKeeperThatHasSentNoStream`, and the case `keepers/reader_leaves_stalled_keeper`.
- **Cost.** A backlog that takes over 4 s on a line of under 4 Mbit/s changes its keeper once.
