# One unreadable old log failed every backup, while the node showed no fault

- **Found by** a model acting as tester, on real nodes (`cases/backups/unreadable_log_works_or_is_shown.py`).
- **How it showed.** Reads of a sealed log gave EIO. 22 of 22 backups failed, `DiskError` stayed empty, and nothing was fetched from the neighbour that had it all.
- **Cause.** A backup reads past the store, and on an always-on member nothing else reads old history.
- **Fix.** When a backup ends, a read that failed in it becomes the store's fault. So it shows, and the records are fetched and written again. An index that cannot be read goes as zeros, since a restored node builds it anew.
- **A regression of that fix.** At first, a log that had been written off went as zeros too. A model acting as tester showed that such a backup exits 0 and replaces the last good one: 140 of 200 messages, which no other member kept, were lost
  (`cases/backups/zeroed_folder_replaces_no_good_backup.py`). We had assumed that a restored node can always mend damage. Now the backup goes on failing.
- **Test.** `TestLogThatACopyCannotReadIsAFaultAndNeverGoesAsZeros`, which fails with the zeros. The first case fails at ccc9f58.
- **Cost.** Backups fail until the records are mended or given up. As with any failed read, trimming waits for up to five minutes.

## A small file did the same

A model acting as tester gave the lead, and `cases/backups/unreadable_manifest_works_or_is_shown.py` shows it. It has [a fix of its own](unreadable-small-files.md).

| Thought through | Against it |
| --- | --- |
| Make it a fault like a log's | It stops trimming until the file is written off, and then the backup would take zeros for it |
| Show the last backup's error in `DiskError` | Nothing would read the file again, so one passing error would stand until the next backup |
| Write the file anew from memory | It is the cure, but each of these files has a writer of its own, which runs only when its content changes |
