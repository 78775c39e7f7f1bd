# An owner's invite promoted the node that made it

- **Found by** a model acting as tester, also at bd7c819 (`cases/moderation/owners_invite_promotes_no_reader.py`).
- **How it showed** (real). The owner made a writer's invite on the node of a reader whose own invite was revoked. After a restart that reader was a writer.
- **Cause.** A node stores a new invite in place of its revoked one, and joins by the stored one if that gives a better role.
- **Fix.** It stores only one that gives no better role than it has.
- **Test.** `TestAnInviteThatTheOwnerMakesOnAReadersNodeDoesNotPromoteIt`, seen to fail.
- **Cost.** Such a reader still has no invite of its own to hand on. A node that was promoted before keeps its role.
