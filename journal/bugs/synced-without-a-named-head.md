# A member said `Synced` while it could not fetch what its neighbours had named

- **Found by** seed 301000324 of `--mirrors --tunnels --sparse`, in which the network drops every packet of one message on its way to a phone.
- **Cause.** Only a parked message or a catch-up ended `Synced`, and one lacking head is neither. The phone had been turned away by its keepers, so it did not ask them either.
- **A first try** went by the age of the fetch. But a fetch that brings nothing is given up after about 2 s, and begins anew at the next summary.
- **Fix.** The member follows one such head. After 3 s it asks its keepers, and after 10 s it is not `Synced`.
- **Test.** `TestAMemberThatCannotFetchWhatANeighbourHasNamedIsNotSynced`, which failed before. The seed passes.
