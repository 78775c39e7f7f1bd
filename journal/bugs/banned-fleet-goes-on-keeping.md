# A banned fleet went on keeping

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Members that had the ban of the fleet's key still deposited there, called messages kept and synced by those keepers (real).
- **Cause.** Only links looked at the fleet's role.
- **Fix.** A member stops using the list while the records rule its fleet out, and may then attach another. A keeper that knows of its own ban serves nobody, so its visitors link and hear of it.
- **Tests.** `TestABannedFleetKeepsNothingUntilItIsLetBackIn` fails without the fix. `fleet_operations/banned_fleet_stops_keeping` passes (real). The first fix left a deadline that only a member with keepers ticks, so the node spun: seed 402 with `--attached` found that, and `TestDrawnOwnedSeedsWithKeepers` has it.
- **A second fault of the fix,** found by a model acting as tester. A `Sync` that began before a change of fleet never ended, since the new visitor numbered its looks anew (real). The next fleet now takes over the old visitor. `TestASyncOutlastsAChangeOfFleet` shows it.
- **A third,** found by the same tester. Keepers that were out of reach at the ban never heard of it, so a phone with short wakes stayed with them while the others had a new fleet (real). We had left that news to links.
  Every member that drops a fleet now stores the duty to tell its keepers, for up to 30 days. `TestAFleetThatWasOutOfReachIsToldOfItsBan` shows it.
- **Cost.** A demotion that voids the fleet's Grant now ends the keeping too, until a moderator attaches it again.
