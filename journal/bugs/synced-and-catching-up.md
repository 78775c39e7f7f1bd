# A status was both synced and catching up

- **Found by** a tester, which was a model, in 101 statuses of its recorded runs. A phone that had synced with its keepers showed "catching up" for a moment when it first linked.
- **Cause.** `CatchingUp` was true while a new neighbour had yet to say how far it was, whatever the keepers had said.
- **Fix.** It is false while `Synced` is true.
- **Test.** `TestAStatusIsNeverBothSyncedAndCatchingUp`, and the case `status/synced_is_false_while_catching_up`.
