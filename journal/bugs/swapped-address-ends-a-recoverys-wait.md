# A restored member did not wait for a holder whose address another had taken

- **Found by** a model acting as tester, after 0fe3b940.
- **How it showed.** Bob alone held Ann's question, and was off. Cy was given his address. Ann was restored, took Bob for replaced, and wrote a follow-up that members read first (real).
- **Cause.** Whoever answered at a member's address counted as that member after a reinstall.
- **Fix.** That does not follow if the one who answers is known from another address.
- **Tried in vain.** Waiting for every member that is replaced only by its address failed three tests. After any reinstall, each later restore in the channel would need `GiveUp`. So a stranger at the holder's address still ends the wait.
- **Tests.** `TestARecoveryWaitsForAMemberWhoseAddressAnotherHasTaken` fails without the fix. The case is `restores/restore_waits_for_holder_whose_address_is_taken`.
- **Cost.** None.
