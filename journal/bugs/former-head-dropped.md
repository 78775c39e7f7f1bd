# A member that joined again stopped waiting for its former heads too early, or never

- **Found by** models acting as testers, at 366cc61, with no fault.
- **How it showed** (real).
  - **Too early,** in three ways. Its only holder slept, and the head had expired here, or lay under a neighbour's start from now, or under the top of a history that had ended once before. After 35 s the member wrote, and a reader had the new message before the old one, unmarked.
  - **Never.** After three members had left in turn and come back, two refused every send for the 150 s of the test.
- **Cause.** The wait went by hints that the history might be gone, and never asked who might still hold it. And a member that had never had the ID vetoed dropping it, since a message that cited it would wait there. But a head that is dropped is never cited.
- **Fix.** A member drops a missing head on the same hints as before, or if a neighbour was the last to leave, whatever the others say. If its own roll or a neighbour's then shows an absent member, it waits for all members, as a backup does.
  What they hold enters its log, so the next message follows it. The top of an ended history is forgotten at the next departure that has an heir.
- **Rejected.** Always citing the head: if it is gone, every reader waits for it. Waiting for the members of its former roll too, or for those that only an introducer names: they have often left, and nobody is there to say so. The first was [taken up later](rejoin-forgets-holders.md), since a wrong order is worse than a wait.
- **Tests.** `TestMemberThatJoinsAgainWaitsForAnAbsentHolderOfAHeadThatLooksGone` and `TestAllWhoLeftInTurnWriteAgainOnceAllAreBack` fail without it. Cases `rejoining/keeps_order_despite_expired_head`, `rejoining/waits_for_holder_of_former_head`, `rejoining/all_can_send_after_all_rejoin`.
- **Cost.** If its heads are gone and a known member stays away, the member refuses sends until `GiveUp`. In a channel of over 48 it waits 40 s more.
- **Left.** A holder that neither the member nor any in reach has heard of is not waited for, if one of those hints says that the head is gone. Its retry is [still known](keys-not-known-again.md), but a new message may precede that head.
- **A lead that was no bug.** A member that joins again after all history has expired has its first message confirmed after 28 s (real). It cites the expired head, and waits for the search that any newcomer makes before it starts after trimmed history.
  The false report of a missing message that came with that lead did not repeat, in one real run and twelve simulated ones.
