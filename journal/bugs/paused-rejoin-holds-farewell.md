# A paused rejoin kept a discarded endpoint pushed

- **Found by** a model acting as tester, at 330eb025 (`cases/subscriptions/leave_ends_pushes_despite_paused_rejoin.py`).
- **How it showed** (real). After an offline `Discard`, `Join`, `Subscribe` and `Pause`, the old endpoint was still pushed.
- **Cause.** The farewell waited for the new subscription, which a channel that knows no keepers cannot offer.
- **Fix.** It waits only for a channel that has keepers. A first try let it go whenever no offer was on its way. The drawn test showed that this ends a subscription which the keepers have taken.
- **Test.** `TestAFarewellWaitsForNoSubscriptionThatCannotBeOffered`, seen to fail.
