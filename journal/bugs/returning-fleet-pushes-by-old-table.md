# A fleet that returns pushes by its old table

- **Found by** a model acting as tester (`cases/bugs/returning_fleet_pushes_to_leavers.py`, `cases/bugs/pause_between_fleets_keeps_pushing.py`).
- **How it showed** (real, 3 of 3 each). A channel's fleet was banned, and later attached again. It pushed to members that had left, unsubscribed or paused in between.
- **Cause,** by the code. The banned fleet keeps its table. A member ends nothing there when the fleet is replaced, and owes no word while it has no fleet.
- **Not fixed,** and not tried, for lack of time. Dropping the table at the ban would lose the pushes of phones that sleep through both moves.
- **Tests.** The two cases, which are expected to fail.
