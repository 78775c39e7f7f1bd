# A leaver never finished beside keepers with retention

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Bob held everything and woke eight times for 8 s. The leaver, always online, kept its copy (real, 4 of 4 runs).
- **Cause.** The keepers declined as heirs, and nothing told visitors of the leaver.
- **Fix.** A keeper's summons names a neighbour that has been leaving for a second. That is a [need](../needs-of-a-visitor.md) of its visitors.
- **Tests.** `TestKeepersSummonASuccessor` fails without the fix. `leaving/ends_among_members_without_links` passes at the first wake (real).
- **Cost.** Visitors link for it, by a ration, and ever more rarely if the leaver stays.
