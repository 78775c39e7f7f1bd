# Subscriptions counted against no quota

- **Found by** a model that read the code, at bd7c819.
- **How it showed** (scripted). A channel's table could take about 100 MB of each keeper, whatever its account allowed.
- **Cause.** A channel's size was that of its log and records.
- **Fix.** The table counts too. A full channel takes no new subscriber past 64. Renewals and ends always pass.
- **Test.** `TestSubscriptionsCountAgainstTheQuota`, seen to fail.
- **Cost.** About 200 bytes of quota for each subscriber.
