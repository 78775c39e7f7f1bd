# A purge succeeded on a node that lacked the posts

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A moderator that had joined from now got 204, and the others still showed all ten posts (real).
- **Cause.** The purge checked the Sync and not the history.
- **Fix.** It acts, and then fails with `ErrPartial`.
- **Tests.** `TestACallHasItsEffectAndHarmsNobodyElse`; case `redaction/purge_without_history_erases_or_fails`.
- **Cost.** On a node that trims, a purge succeeds only with `Keep`.
