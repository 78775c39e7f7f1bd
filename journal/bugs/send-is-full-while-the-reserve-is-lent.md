# A send failed with ErrFull just after the disk had room again

**Symptom.** In 1 of 8 runs of the browser's quota test, a send failed with "the disk is full: old history is being deleted". The quota had been lifted, and an earlier send had succeeded.

**Cause.** A store whose last write found the disk full borrows the reserve for its next commit, to make room. While the reserve is lent, no send may take room, since that room may be the reserve's.
Such a send failed at once, whether or not the disk was still full. Native nodes had the same fault. Nothing was lost.

**Fix.** `Submit` waits for that commit, as it does for a recovery, and then gets the disk's true answer. It does not repeat a send that may have been written.

**Test.** `TestSendWaitsForALentReserve` failed with the same error before the fix.
