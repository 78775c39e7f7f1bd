# A member from now silently lacked messages that its first neighbour had refilled

- **Found by** a model acting as tester, at aa13b6f9 (`cases/from_now/refilled_gap_is_filled_or_reported.py`).
- **How it showed** (real, 6 of 6 runs). Eve joined from now while offline. An author who was behind then wrote 20 lines. Dan gave them up, got them back, and was Eve's first contact. She lacked 18, with no gap, and her `Sync` succeeded.
- **Cause.** Dan vouched that his history was older than her join once his gaps were filled. But he still lent her the cut that he had borrowed for those gaps, and that covers the lines.
- **Fix.** Any gap under his floor counts, filled or not, and also if it is no longer among the 256 that a status lists.
- **Test.** Seen to fail before: `TestAMemberFromNowInheritsNoRefilledGap`.
- **Cost.** A newcomer that finds no other source gets older messages: 63 in the case (real).

## That fix went too far

It broke `cases/from_now/history_is_skipped_beside_old_gap.py`, which a second model found by running the older cases: a newcomer from now got all 322 older messages in 3 of 3 runs, against 1 in 2 of 2 runs at aa13b6f9 (real).
A member that had ever had a gap could vouch for no join that preceded its last start.

A gap now counts only if it was not yet in the log at the time of the join. If it was, its cut was borrowed earlier still, and so covers nothing that was written after the join. Both cases then passed (real, one run each).
`TestAGapThatWasRefilledBeforeAJoinFromNowCostsTheNewcomerNoHistory` was seen to fail before.
