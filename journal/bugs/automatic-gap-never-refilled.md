# Some automatic gaps were never refilled, and leavers deleted the last copies

- **Found by** a model acting as tester, at aa13b6f9 (`cases/gaps/budget_gap_is_refilled.py`, also with `lifted` and `lapse`).
- **How it showed** (real). A member gave up 40 confirmed lines because of its disk budget. It lacked 39 beside their holders, who then left and deleted them. The same happened if it had lifted its age limit since, or had only `GiveUpAfter`.
- **Cause.** The member guessed from its present channel limits whether it had given a gap up by itself.
- **Fix.** [Each gap has a stored reason](../refilling-gaps.md#one-rule-and-a-stored-reason). The member also asks for gaps beyond the latest 256, and never stops asking its neighbours.
- **Tests.** Seen to fail before: `TestEveryAutomaticGapIsRefilled`, `TestMoreGapsThanAStatusListsAreAllRefilled`, `TestAGapIsRefilledFromANeighbourThatGetsItLater`.
- **Cost,** by the code. An older folder has no reasons, so its node also asks for history that its app had given up by hand.
