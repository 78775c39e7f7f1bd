# After joining again, a message preceded its author's earlier one, whose holder nobody in reach knew

- **Found by** a model, in the simulator, while it fixed [a related bug](former-head-dropped.md).
- **How it showed.** Ann's last message had expired in her log, and she left. Kim, who kept it, went off. A stranger joined, and so did Ann. After a search she dropped her former head, and wrote.
- **Cause.** She waited only for the members that some roll in reach named. She had known Kim herself, and forgot that on leaving.
- **Fix.** A leaver keeps the IDs of the members that stay, but for neighbours whose floor is above all its heads. Before it drops a head, it waits for each of them of which no roll says anything.
  A neighbour that was the last to leave ends that, and so does `GiveUp`.
- **Tried first.** The floors were taken from the last summaries. In a quiet channel those are older than the trimming, so the wait did not end where all had expired and all had left. A leaver with an expired head now asks for them.
  That story then ended by itself in 100 of 100 seeds, at 10-20% loss (simulated).
- **A fault of that fix,** found by a model acting as tester: a roll names only the last 24 leavers, so a restored leaver waited for one that had left before those. A roll with that many now accounts for any name.
  `TestRestoredLeaverDoesNotWaitForAMemberThatLeftLongAgo`, and the case `rejoining/does_not_wait_for_departed_member`.
- **Rejected.** Putting those names back on the roll. One that left with nobody to tell would be passed on to all, for good.
- **Tests.** `TestMemberThatJoinsAgainWhileNobodyInReachKnowsTheHolderOfItsExpiredHead` was an expected failure, and passes. `TestGiveUpEndsTheWaitForAHolderThatNobodyKnows` and the case `rejoining/messages_arrive_despite_lost_head` guard the ends.
- **Cost.** Up to 48 IDs in what a leaver keeps. If nobody in reach recalls its head, and such a member has left without their knowing, the wait lasts until `GiveUp`.
- **Left.** A holder that joined after the departure, or that a folder left under an earlier version, is still known only from the rolls in reach. So is any holder if those name 24 leavers.
