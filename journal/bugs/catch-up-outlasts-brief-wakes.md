# At high loss a brief waker's catch-up can take over 40 minutes (open)

- **Found by** seeds 50084 and 56001683 of `skein-lab fuzz --brief`, at 62f71eb1.
- **How it showed** (simulated). With wakes of 1.5-3 s and up to 34% loss, 146 and 346 deliveries were lacking at the end. The phones were still making slow progress.
- **Cause.** In the first the phone has no fleet, so each cold start loses what it has parked. In the second the keepers have trimmed the history, and it borrows about 20 messages a minute from other sleepers.
- **Not tried,** for lack of time: noting parked bundles in channels without keepers.
- **Test.** Both seeds are in `TestSeedsThatHaveStrandedBriefSleepers`. They pass only by timing, so no test shows this now.
