# The last member to leave forgot its heads, though another leaver still had the log

- **Found by** a model acting as tester, in the first fix of [joining again](rejoin-writes-first.md).
- **How it showed.** With no fault, a retry posted twice, and a new message preceded its author's earlier ones (real).
- **Cause.** "All others have left" was taken for "the history is gone". But a member says that it has left as its departure begins, and may keep its copy and join again.
- **Fix.** The last leaver waits for its heads like any other. It only stops waiting by itself once a search has found no holder.
- **Tests.** `TestLastLeaverThatJoinsAgainWaitsForAnotherThatStillHasTheLog` fails without it. `TestLastLeaverThatJoinsAgainWritesOnceANewcomerHasShownThatTheHistoryIsGone` guards the end. Case `rejoining/keeps_keys_and_order_beside_leaver`.
- **Cost.** It refuses sends for about 30 s after it has a neighbour, and until `GiveUp` if it stays alone.
- **Later.** If that other leaver was out of reach for the whole search, while a third member was linked, the wait ended without it, and a retry posted twice (case `rejoining/waits_for_absent_leaver`). Leaving now [keeps the keys](keys-not-known-again.md).
- **Last.** A new message could then precede the history that this leaver brought back. A leaver with unconfirmed messages is now waited for, and [what is left is reported](../order-after-a-restore.md).
