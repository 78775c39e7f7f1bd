# A message that keepers refused never reached a visitor

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** With a full quota or a revoked account, a confirmed message stayed with two members that were online. Bob woke six times for 10 s, and was called synced without it (real, 5 of 5 runs).
- **Cause.** Only a depositor heard of the refusal. A look named only the keepers' heads.
- **Fix.** A keeper that takes no more, for a quota or its disk, names in its summons what it was offered in the last 15 s, and what neighbours have sent or named. To lack one is a [need](../needs-of-a-visitor.md), and `Synced` is false meanwhile. Summoning all visitors while the keeper refuses would have gone on with nothing to fetch.
- **Tests.** `TestAClientGetsWhatTheKeepersRefuse` fails without the fix, for quotas, revoked accounts and full disks. `quotas/refused_message_reaches_awake_members` passes, also with `revoke` (real).
- **Cost.** Such wakes link, up to about 30 a second in a channel. In a larger crowd a visitor therefore gets refused messages only in some of its wakes. It takes new keepers and a new phone.
