# The records of trimmed IDs and keys take a node over a small disk limit (open)

- **Found by** a model, with tests of the store and of a keeper. `TestTrimBoundsTheDisk`, `TestKeysOutliveConfirmationWithinABound` and `TestExpiredMessagesFillNoQuota` expect to fail.
- **Cause.** A byte limit bounds the log. What a node remembers of trimmed messages and of idempotency keys comes on top, and has a least size.
- **Tried** ([patch](../patches/limit-counts-the-records.patch)). The log's limit shrinks by the size of those records. The log then falls under the three quarters of its limit that the released manual promises:
  `TestTrimBoundsTheDisk`, `TestByteLimitSetLaterKeepsAboutThatMuch` and `TestByteLimitInPlaceOfAnAgeLimitFreesAFullDisk` fail (simulated). In the first, the records take about 67 KB beside a limit of 100 KB, so no division can meet both bounds.
- **Not tried.** Smaller records. They keep a trimmed message or a retry from being delivered twice, and [a limit on the disk forgets](../limits-that-were-bugs.md#a-limit-on-the-disk-forgets), so that would trade the overrun for duplicates.
