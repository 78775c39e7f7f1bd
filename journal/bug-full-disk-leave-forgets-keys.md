# Leaving on a full disk can drop the latest keys (open)

- **Found by** a model acting as tester, on real nodes.
- **How it shows.** An earlier departure has left 10,000 keys. The present log is small, so deleting it frees too little to write them again. `Leave` succeeds with no disk error, and after a join from now a retry of the latest key posts twice, in 3 of 3 runs.
- **Cause,** from the code. `Leave` accepts a full disk once only its mark is left, when the outbox is deleted and the keys are only in memory. Deleting the old spare `.former2` first would make the room. A first departure on a full disk keeps its keys, but never writes that spare.
- **State.** No fix has been tried.
- **Test.** The case `full_disk_leave_forgets_keys`, which is expected to fail. Its control passes.
