# A call of `Sync` waited for ever although the member was synced

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** Of three calls during an outage, the second timed out (real).
- **Cause.** After a loss of touch, a new call lowered the round that was wanted, under the ticket of an earlier call.
- **Fix.** Work that was not yet released had cured it: the wanted round never goes down.
- **Tests.** `TestSyncThatIsCalledBeforeAStartFromNowEndsAfterIt`, `TestALaterCallDoesNotCancelAnEarlierOnesRound`; case `sync/calls_end_after_relink`.
- **Cost.** None.
