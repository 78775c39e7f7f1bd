# A fleet that returns pushes by its old table

- **Found by** a model acting as tester (`cases/subscriptions/returning_fleet_pushes_to_no_leaver.py`, `cases/subscriptions/pause_between_fleets_ends_pushes.py`).
- **How it showed** (real, 3 of 3 each). A channel's fleet was banned, and later attached again. It pushed to members that had left, unsubscribed or paused in between.
- **Cause,** by the code. The banned fleet keeps its table. A member ends nothing there when the fleet is replaced, and owes no word while it has no fleet.
- **Fix.** A member stores up to eight former fleets. When it leaves, pauses, unsubscribes or changes its endpoint, it owes each of them a farewell, as a leaver owes its present fleet. It subscribes anew at one that returns.
- **Rejected,** by argument. Dropping the table at the ban loses the pushes of phones that sleep through both moves. Having each member end its subscription as soon as it hears of the ban loses those of phones that sleep through the second.
- **Also found** by the new test. A second fleet pushed old history to every subscriber, because only a first subscription named the device's heads. One that follows a change of fleet now does too.
- **Tests.** `TestAFleetThatReturnsPushesOnlyToThoseWhoStillWantIt` failed in 11 of its 18 variants before. `TestUnsubscribeAllReachesAFleetThatMayReturn` failed too, and `TestAMemberThatHasPausedAndResumedIsPushedByAFleetThatReturns` checks the other direction. Both cases pass (real).
- **Cost.** A stored list for each former fleet, and calls to one that may be gone, ever more rarely, for up to 90 days. A member that has ended its subscription there, and sleeps when the fleet returns, is not pushed until its next wake.
