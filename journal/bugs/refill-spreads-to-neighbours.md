# History that one member refills spreads to its neighbours (open)

- **Found by** a model that tested [our fix](../refilling-gaps.md), at b6981daf (`neighbours_refill_pushes_out_newest`, `neighbours_refill_reaches_from_now`). Both cases pass at 027ec258.
- **How it shows** (real). A neighbour that kept 1 MiB took the history in too, and trimmed its ten newest lines for it. One from now logged up to 1,869 of 3,001 lines from before its join.
- **Cause,** suspected. Each stretch is a new head, or is announced as parked. Neighbours fetch any head that they lack, with no check of room or start.
- **Why the fix stays.** Without it confirmed messages never reach a member. Here all do, and others come that were not wanted.
- **To try.** Name no head that a logged bundle already cites. If that is not enough, undo the refill, and let a member tell its neighbours' skipping from trimming by a new frame.
