# A restored app was not told of a revocation

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** It showed an excepted key's posts for good (real).
- **Cause.** The key's join arrived void, which changed no verdict at the node.
- **Fix.** A Join or Grant that arrives void makes a change entry.
- **Tests.** `TestAPassThatArrivesVoidIsAChange`; case `moderation/restored_reader_applies_revocation`.
- **Cost.** Other apps get that entry too.
