# A busy node took itself for frozen every few seconds

- **Found by** the keepers' CPU profiles in two real runs, of 400,000 and 100,000 phones. They had `Keeper.Thawed`, and far more hellos to other keepers than a steady fleet needs.
- **How it showed.** In the last waking each keeper hung up on all others about every 3 s, and its mirrors lost their leases and their reads each time. Phones' profiles show such thaws too.
- **Cause.** A node concluded that it had been frozen if its deadline lay 2 s in the past. But a part may name a deadline that is long past, for work that has only just become possible. In the simulator a phone's mesh does so.
  We did not find which part does it on a keeper.
- **Fix.** A node has been frozen only if it has also had no input for 2 s. A keeper's status counts its `pauses`.
- **Test.** `TestAKeeperThatTakesInputsHasNotBeenFrozen` failed without the fix.
