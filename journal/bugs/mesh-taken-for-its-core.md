# Seats took a whole mesh for its core, so that nobody followed

- **Found by** a model acting as tester, with 150 real phones and seven keepers (`followers_outlive_their_fleet`).
- **How it showed** (real). After the fleet's restart the phones asked for room, got a guide, and stayed in the mesh. That happened in two runs of three. No message was affected.
- **Cause.** A seat took its followers and its own neighbours for all the awake members. With no followers those were under 40, so the guide drew everybody for the core.
- **Fix.** A seat also counts the members that ask for room, and lets half follow once those are many. From then on it infers the core from the share that follows.
- **Test.** `TestASeatWithFewLinksThinsAMeshThatNobodyHasLeftToACore`, seen to fail with the old estimate.
- **What is left.** Each halving waits for the members' next requests, which are up to five minutes apart.
