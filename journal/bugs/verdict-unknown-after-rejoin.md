# An app missed redactions and bans after a rejoin

- **Found by** a model acting as tester, at 027ec258 (`cases/bugs/inbox_misses_redaction_after_rejoin.py`).
- **How it showed** (real). Bob left, 30 posts were redacted, and he joined again on a thin line. His inbox went on showing all 30 texts.
- **Cause.** The change came with the moderators' records, and the authors' joins only later. Without a join every verdict was `Unknown`, and no further change followed.
- **Fix.** A verdict no longer waits for a record that cannot alter it. A Redact spares only moderators, whose Grants are fetched first. A ban binds every join of an Invite. If the ban arrives before the Invite or Grant that a message names, the pass is a change too. A Join's ID follows from its invite and key, so a revocation is judged without it, and the Grant of `none` that stands for it is a change.
- **Test.** Seen to fail before: `TestABanAndARedactionCountBeforeTheAuthorsJoinHasCome`, `TestAPassWhoseGrantFollowsItsBanIsAChange`.
- **Left.** A void Join does not spread. So if no `Except` has named its key, a node that never had it gives no change for that key.
