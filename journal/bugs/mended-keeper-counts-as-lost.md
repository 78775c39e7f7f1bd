# A keeper that had refilled counted as lost at each start

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Two keepers lost their journals in turn, got ready, and restarted. The shard was stuck (real, 5 of 5).
- **Cause.** The channel's recovery waited for sleeping phones, and a start takes a recovery for a loss.
- **Fix.** A keeper ends a recovery once it counts for the channel.
- **Tests.** `TestKeepersThatHaveMendedTheirLogsCountAsWholeAtARestart` fails without the fix. `keepers/repaired_keeper_counts_again` passes (real).
- **Cost.** None.
