# Of two invites to one channel, the last won

- **Found by** a model acting as tester, at bd7c819 (`cases/moderation/pasted_text_with_two_invites_is_not_misread.py`).
- **How it showed** (real). A mail that quoted a revoked invite below the new one joined with no role.
- **Cause.** `invite.Parse` compared only the secrets.
- **Fix.** A text whose invites have different keys is refused.
- **Test.** Seen to fail before: `TestTextWithTwoInvitesOfAnOwnedChannelIsRefused`.
- **Cost.** Such a text is refused also if both invites are good.
