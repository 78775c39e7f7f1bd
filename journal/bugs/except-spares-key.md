# `Except` left a key in the channel

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The revocation got 204, and the key read on, if an earlier revocation had kept it or a mute had given it a Grant (real).
- **Cause.** The call only left the key's join out of its own list.
- **Fix.** It also bans a key that would keep a role.
- **Tests.** `TestACallHasItsEffectAndHarmsNobodyElse`; case `moderation/second_revocation_works_or_fails` and `moderation/excepted_key_loses_role_despite_earlier_mute`.
- **Cost.** A new invite does not readmit such a key: it needs a role.
