# Other members called missing what was whole in a neighbour's remnant

- **Found by** a model acting as tester, on real nodes, after [the fix for a member's own remnant](remnant-called-missing.md).
- **How it showed.** One record went bad at the only full holder. A member that returned reported a later message missing, although that holder was linked and had it. A newcomer skipped all of that history.
- **Cause.** Only the log and the parked bundles were served, and a remnant's bundles are in neither until its hole is filled or given up.
- **Fix.** A remnant keeps the offsets and heights of each 16 bundles that wait. Requests and searches look there too, and its last bundle is offered like a parked head. So others call only the hole missing.
- **It caused a bug,** found by a model acting as tester. Two members with the same two holes fetched each other's ends, and so reported both holes at once. One `GiveUp` then delivered all between them last, and late (case `order/order_outlasts_two_holes_in_log`). What only a remnant's later bundle cites is now no gap until the remnant has got that far: `TestWhatLiesBetweenTwoHolesIsNeitherLateNorPassed`.
- **Tests.** `TestOtherMembersFetchWhatWaitsInARemnant` fails without the fix. Case `disk_damage/remnant_of_log_is_served`.
- **Cost.** 40 bytes for each 16 bundles that wait. A remnant is not listed, so it is fetched by its cites, a round trip for each bundle.
