# A full keeper never logged a late message that its sibling had

- **Found by** seed 849 of `skein-lab fuzz --brief`, after a change of timing.
- **How it showed** (simulated). Two keepers held the message parked for 40 minutes, and counted as behind.
- **Cause.** A late bundle was released only for one pass over the ready ones, and joined their end. Four refusals for the quota ended each pass before it.
- **Fix.** A release lasts.
- **Test.** `TestALateBundleStaysReleasedBehindOthersThatTheLogRefuses`, seen to fail before.
- **Cost.** None.
