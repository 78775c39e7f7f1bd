# A keeper was ready without bans, redactions or subscriptions

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Replacing three keepers lost the ban in 5 of 5 quiet channels. After a restart and a restore, a Sync by keepers lacked 7 to 16 of 20 redactions (real).
- **Cause.** The siblings' feed named only heads. Records waited for the channel's own link, at 40 channels a second.
- **Fix.** The feed names a digest of the channel's annex, and a difference is a debt. See ../annex.md.
- **Tests.** `TestAKeeperThatIsReadyHasTheRecordsAndSubscriptionsOnDisk` fails without the fix. `moderation/bans_outlast_replaced_keepers`, `redaction/reaches_refilled_keepers` pass (real).
- **Cost.** Eight bytes for each entry of the feed, and later fields in polls and reports.
