# SIGTERM gave status 1 on a full disk

- **Found by** a model acting as tester, at c127f9f, in 5 of 7 runs with a full disk (real).
- **Cause.** `Close` tries once more to store changed settings, and its error became the status.
- **Fix.** `skein node` logs that one error and exits 0. No message is at stake, and a call whose setting was not stored has had its 507. `Close` still returns the error.
- **Test.** `TestNodeStopsWithStatus0OnAFullDisk`.
- **Cost.** None.
