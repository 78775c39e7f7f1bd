# After all had left in turn and come back, the earlier leavers could not send

- **Found by** a model acting as tester, at 366cc61, with no fault.
- **How it showed.** Two of three members refused every send for the 150 s of the test, each with one ID missing (real).
- **Cause.** Each waited for its own former head. The last leaver said that its history began later, but the other had never had that ID and kept everything. That vetoes giving it up, since a message that cited it would wait there for ever.
  A former head that is dropped is never cited, so the veto protected nothing.
- **Fix.** The wait also ends if the head is missing, a neighbour's history begins later, and no member that any neighbour knows is away.
- **Rejected.** The last leaver's word alone. On the wire it is the same as that of a member from now, while a holder may be asleep.
- **Tests.** `TestAllWhoLeftInTurnWriteAgainOnceAllAreBack` fails without it. Case `all_rejoin_never_send`.
- **Cost.** It takes a second search, and lasts while a known member is away.
- **A lead that was no bug.** A member that joins again after all history has expired has its first message confirmed after 28 s (real). It cites the expired head, and waits for the search that any newcomer makes before it starts after trimmed history.
  The false report of a missing message that came with that lead did not repeat, in one real run and twelve simulated ones.
