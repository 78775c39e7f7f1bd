# A new keeper fetched back history that had expired

- **Found by** a model acting as tester (`quotas/new_keepers_take_no_expired_history`, `pushes/new_keeper_pushes_no_expired_history`).
- **How it showed** (real). Keepers of a quiet channel were replaced, and a member's app started. Its expired history filled their quota, and was pushed to a phone that had read it.
- **Cause.** The keeper had given up the head that had expired at its sibling. A given-up ID is still fetched when a neighbour names it, and its ancestors follow.
- **Fix.** A keeper with a retention limit does not fetch such a head.
- **A wrong guess.** The tester and we both blamed the list of holes. A change there did nothing, and a trace showed that the head was never on it.
- **Test.** `TestExpiredHistoryStaysGoneFromRefilledKeepersOnceAMessageFollows`, seen to fail before.
- **Cost.** None.
