# One unreadable old log failed every backup, while the node showed no fault

- **Found by** a model acting as tester, on real nodes (`cases/bugs/unreadable_log_fails_backups_unseen.py`).
- **How it showed.** Reads of a sealed log gave EIO. 22 of 22 backups failed, `DiskError` stayed empty, and nothing was fetched from the neighbour that had it all.
- **Cause.** A backup reads past the store, and on an always-on member nothing else reads old history.
- **Fix.** When a backup ends, a read that failed in it becomes the store's fault. So it shows, the records are fetched and written again, and after five minutes the file is written off. Later backups then have zeros in those blocks, which is damage that a restored node mends.
- **Test.** `TestFileThatACopyCannotReadIsAFaultAndInTheEndDamage`. The case fails at ccc9f58, and passes now (real).
- **Cost.** Backups still fail until the records are mended or the five minutes are over. As with any failed read, trimming waits meanwhile.
