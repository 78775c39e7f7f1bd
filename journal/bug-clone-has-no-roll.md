# Nobody took the roll of a copy that had given way to its twin

- **Found by** the audit, in a run with cloned disks: a restored member had to give up its recovery with everybody in reach (real, once). A model traced it in the simulator.
- **Cause.** Told by the introducer that another node had its ID, the mesh took another and told no other part. The roll went on signing with the old one, so neighbours dropped its frames, and a recovery never got its answer.
  The new ID also lasted only until the next start, when one copy could again leave in the name of both.
- **Fix.** The member closes its links, stores the new ID and renames itself on the roll. Two copies that link under one ID do the same with no introducer. See [the design](ids-and-origins.md).
- **Test.** `TestCopiesThatRunTogetherBecomeTwoMembers` fails without it.
