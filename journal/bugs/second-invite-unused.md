# A newcomer wrote under a revoked invite, though it had a good one

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Offline, it joined by both in turn and wrote. The post was void (real).
- **Cause.** A second invite was used only if it gave a higher role.
- **Fix.** Until a member has first been up to date, it writes under its latest invite.
- **Tests.** `TestANewcomerWritesUnderItsLatestInvite`; case `moderation/second_invite_is_used_offline`.
- **Cost.** If the revoked invite is given last, the post is void. Offline, nothing tells the two apart.
