# Giving up a former head marked all new messages late, and stopped Sync at the others

- **Found by** a model acting as tester, in the first fix of [joining again](rejoin-writes-first.md).
- **How it showed.** All had left, so heights began again. 20 of 20 new messages were marked late, and the other members reported a message that nothing cited (real).
- **Cause.** `GiveUp` stored a waiver for everything under the old height, and the member named the ID to its neighbours.
- **Fix.** A former head that nothing cites is simply no longer waited for, and is never named.
- **Tests.** `TestGivingUpAFormerHeadMarksNothingLateAndTroublesNobodyElse`; case `rejoining/giving_up_marks_only_gap_late`.
- **Cost.** If that history turns up after all, it is not marked, and may follow what the member wrote after `GiveUp`. So it is after any recovery that the app ends.
