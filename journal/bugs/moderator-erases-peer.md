# A moderator erased and voided another's early posts

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A redaction and an `Except` both worked on what a moderator had written before his appointment (real).
- **Cause.** The rank was that of the post's grant, and a revocation checked none.
- **Fix.** Both calls refuse a present moderator. A purge that finds one after its Sync revives what its first ban has voided. A second tester showed that a node without the history cannot (`redaction/refused_purge_voids_nothing`), so that one syncs first. Stored records are judged as before, so a modified or earlier program can still do it.
- **Tests.** `TestACallHasItsEffectAndHarmsNobodyElse`, `TestAPurgeThatMeetsAModeratorLeavesItsPostsStanding`; case `redaction/moderator_cannot_erase_another_moderator`.
- **Cost.** None.
