# Discarding a channel that is set aside kept no keys

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** A bad sector in the log sets the channel aside at a start, with its outbox whole. The app discards it, joins again from now and retries. The other member had the text twice, in 3 of 3 runs.
- **Cause.** Only an open store could list its keys. `FormerOfAside` returned what the settings hold, and "the store is shut" became "it has no keys". A `Leave` that failed and set the channel aside ended on the same path.
- **Fix.** `SalvageKeys` reads the outbox, its spare and the key tables without the log, and takes what either copy gives. A departure that a crash has cut short uses it too.
- **Weighed.** Failing the `Discard` on any read error would keep a channel with a bad sector for good, and that is what `Discard` is offered for.
- **Cost.** That `Discard` reads the key files once.
- **Left.** Keys that only the log could prove are not salvaged: those of format 1, and those found again by their stamps and never retried. Nor are those whose two copies are both unreadable.
- **Test.** `TestKeysOutlastTheDiscardOfAChannelThatIsSetAside` failed for all three files before the fix. The case `retries/key_outlasts_discard_of_set_aside_channel` passes.
