# The records of trimmed IDs and keys take a node over a small disk limit (open)

- **Found by** a model, with tests of the store and of a keeper. `TestTrimBoundsTheDisk`, `TestKeysOutliveConfirmationWithinABound` and `TestExpiredMessagesFillNoQuota` expect to fail.
- **Cause.** A byte limit bounds the log. What a node remembers of trimmed messages and of idempotency keys comes on top, and has a least size.
- **Not fixed, and nothing was built.** Those records are what keeps a trimmed message or a retry from being delivered twice, and [a limit on the disk forgets](../limits-that-were-bugs.md#a-limit-on-the-disk-forgets).
  To count them against the limit would delete history that the released manual says is kept, and under the smallest limits all of it. To shrink them would turn an overrun of a few megabytes into duplicates.
