# Nobody took the roll of a copy that had given way to its twin

- **Found by** a model, by reading and in the simulator, while it looked into an audit run in which a cloned, restored member had to give up its recovery with everybody in reach (real).
- **Cause.** Told by the introducer that another node had its ID, the mesh took another and told no other part. The roll went on signing with the old one, so neighbours dropped its frames, and a recovery never got its answer.
  The new ID also lasted only until the next start, when one copy could again leave in the name of both.
- **Fix.** The member closes its links, stores the new ID and renames itself on the roll. Two copies that link under one ID do the same with no introducer. See [the design](../ids-and-origins.md).
- **Test.** `TestCopiesThatRunTogetherBecomeTwoMembers` fails without it.

## A wrong guess

We took this for the cause of that run, but the run failed again after the fix. Its log showed another: the original ended its recovery and sent, the clone learned from that what it was, and began its 40 s anew.
Time that a copy has been linked since its own start is its own, so that now still counts. `TestCloneOfARecoveringBackupDoesNotWaitItsTimeTwice` fails without it.
- **Cost,** by the code and not measured. The copy that gives way makes its links anew.
