# Discarding a channel that is set aside keeps no keys (open)

- **Found by** a model acting as tester, on real nodes.
- **How it shows.** A bad sector in the log sets the channel aside at a start, with its outbox whole. The app discards it, joins again from now and retries. The other member has the text twice, in 3 of 3 runs.
- **Cause,** from the code. `FormerOfAside` returns what the settings hold, with no keys, and nothing notes that keys were lost. A `Leave` that fails and sets the channel aside ends on the same path.
- **State.** No fix has been tried.
- **Test.** The case `aside_discard_forgets_keys`, which is expected to fail. Its control passes.
