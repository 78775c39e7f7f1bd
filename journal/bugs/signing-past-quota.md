# A moderator passed its quota unwarned

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The ninth mute of a bot with 100,000 posts got 204. Others refused its records, and the moderator could not sync (real).
- **Cause.** Only those who receive a record checked the quota.
- **Fix.** The signer checks it too, and the call fails with `ErrForbidden`.
- **Tests.** `TestAModeratorCannotSignPastItsQuota`; case `moderation/mute_works_at_quota`.
- **Cost.** None.
