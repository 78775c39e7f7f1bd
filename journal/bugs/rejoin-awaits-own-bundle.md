# A carrier that left and joined again waited for a bundle that only it had had

- **Found by** a model acting as tester, on real nodes, with 20% loss and no other fault.
- **How it showed.** The member had every message, yet reported one ID missing, and refused every send until `GiveUp`. That followed about one `Leave` in five.
- **Cause.** A leaver keeps the heads of its log, and waits for them if it joins again. A carrier's head is its last bundle, which may not get out before the copy is deleted. Its messages then come in another carrier's bundle.
- **Fix.** What binds the member is the messages that it has read. Unless a neighbour has the same heads, a bundle of its own gives way to its messages and its cites, down to the bundles that others have cited.
- **Rejected.** A leaver could stop carrying before it hands its log on. That does nothing for `Discard`.
- **Tests.** `TestCarrierThatLeavesAndJoinsAgainWaitsForNoBundleOfItsOwn`. Over 120 seeds, 1 of 60 that leave and all 60 that discard while cut off failed without the fix, and none with it (simulated). Case `rejoining/does_not_wait_for_own_dropped_bundle`.
- **Cost.** Such a leaver keeps more IDs: those of the last round trips of the stream. If it joins again from now, its first message cites the highest 64 of them, besides the heads of its new log.
