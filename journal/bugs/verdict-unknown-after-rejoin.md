# An app missed redactions and bans after a rejoin

- **Found by** a model acting as tester, at 027ec258 (`cases/api/inbox_applies_redaction_after_rejoin.py`).
- **How it showed** (real). Bob left, 30 posts were redacted, and he joined again on a thin line. His inbox went on showing all 30 texts.
- **Cause.** The change came with the moderators' records, and the authors' joins only later. Without a join every verdict was `Unknown`, and no further change followed.
- **Fix.** A redaction counts without the join, since it spares only moderators, whose Grants are fetched first. A pass that arrives after its key's ban is a change.
- **Wrong turn.** We first judged bans without the join too. A second model showed that the inbox then deleted posts which a second Lower kept (`api/inbox_keeps_posts_after_rejoin`). Joins come after all Lowers, so waiting for one is right.
- **Test.** Seen to fail before: `TestARedactionCountsBeforeTheAuthorsJoinHasCome`, `TestAPassThatFollowsItsBanIsAChange`.
- **Cost,** by the code. A newcomer may get two changes for a banned key.
- **Left then.** A Join that a revocation has made void does not spread: see [the later fix](revoked-key-unknown-after-rejoin.md).
