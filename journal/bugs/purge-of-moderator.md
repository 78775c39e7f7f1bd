# An owner's purge of a moderator voided bystanders' posts

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A waking owner purged a moderator. A member that he had invited was shut out, her kept post was void, and his ban of a spammer was undone (real).
- **Cause.** The purge signed its ban before it caught up, so the ban's list lacked his latest acts. Void records are never fetched, so a repeat mended nothing.
- **Fix.** The first ban has a moderator's rank, and the owner's follows the Sync: see [one path](../one-path-for-moderators.md).
- **Tests.** `TestACallHasItsEffectAndHarmsNobodyElse`; case `redaction/purge_of_moderator_spares_others`.
- **Cost.** A node that cannot sync demotes no moderator without `Keep`.
