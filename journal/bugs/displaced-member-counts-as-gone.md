# A Sync took a member for gone once another had its address

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed** (real). Bob was off, and Cy was given his address. Dee's `Sync` then said `neighbours`, without a confirmed message that Bob held.
- **Cause.** The member list calls a member *replaced* when another answers at its address, as after a wipe. `Sync` did not count such a member among those that must answer.
  The fix for recoveries spares Bob only if Cy is known from another address, and the case still failed in one of four runs with it.
- **Fix.** For `Sync`, a replaced member stays absent unless the list has another folder of its device.
- **Tests.** `TestAMemberWhoseAddressAnotherHasTakenIsStillAbsent` fails without the fix. `sync/sync_names_nobody_while_a_holder_is_away` passes (real).
- **Cost.** After a wipe that keeps its address, members that have all just woken get `nobody` after 10 s, as they do after any other wipe.
