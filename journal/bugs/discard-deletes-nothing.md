# `Discard` succeeded and deleted nothing when syncs found the disk full

- **Found by** a model acting as tester, on real nodes with an injected error (`cases/disk_full/discard_deletes_or_fails.py`).
- **How it showed.** The call gave 204, the text stayed on disk until the next start, and a second call gave 404.
- **Cause.** A full disk was excused on the belief that only the last step, noting the former membership, takes room. On some volumes a sync does too.
- **Fix.** It is excused only once the files are gone. After any earlier failure the call says so, and a further call goes on from there.
- **Test.** `TestDeletionThatCannotSyncFailsAndCanBeRepeated`, which fails without the fix.
- **What is left.** If a `Leave` has lingered and its deletion then fails, nobody is there to be told. The next start, `Join` or `Discard` deletes the rest.
- **Cost,** by the code and not measured. `Discard` can fail on such a disk, and must then be called again.
