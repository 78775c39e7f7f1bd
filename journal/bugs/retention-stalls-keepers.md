# A new retention limit held up every channel of a keeper

- **Found by** a model that tried the faults which users of similar systems have reported, at aa13b6f9.
- **How it showed** (real). `fleet set --retain-age` expired 1,200 silent channels, on a disk whose syncs take 5 ms. A message in another channel waited 12 s to be kept.
- **Cause.** One commit took every channel that had work, and sends waited for its end.
- **Fix.** On a keeper, work that nobody waits for has small commits of its own. See [keeper-commits](../keeper-commits.md).
- **Test.** `cases/load/retention_stalls_keepers.py`, and `TestAServersHousekeepingStaysOutOfAMessagesCommitAndStillEnds`.
