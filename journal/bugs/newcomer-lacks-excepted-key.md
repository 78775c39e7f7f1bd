# A later member did not list a key that a revocation had shut out

- **Found by** a model acting as tester, on real nodes, at 00d65edb.
- **How it showed.** `Banned` lacked a key that had never written and was named in `Except`.
- **Cause.** The only record about it was its void join, and void records spread only for a message's sake.
- **Fix.** The revocation also gives the key a Grant of the role `none`, which stands and spreads. A ban would also have kept a new invite from admitting it. Such a Grant never makes a key a fleet.
- **Tests.** `TestALaterMemberListsAnExceptedKeyWhichANewInviteStillAdmits`, seen to fail before; case `moderation/newcomer_lists_excepted_key`.
- **Cost.** One record for each excepted key. Earlier revocations have none.
