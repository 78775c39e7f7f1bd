# One unreadable copy of the records failed every backup and `Sync`

- **Found by** a model acting as tester, at bd7c819 (`cases/backups/works_with_unreadable_copy_of_records.py`).
- **How it showed** (real). With a bad sector in one of the two files, five backups in a row failed. The channel had a disk error from the first on.
- **Cause.** After a failed backup the node writes its small files anew from memory, and the records were not among them.
- **Fix.** They are. The backup that meets the sector still fails, and the next works.
- **Test.** Seen to fail before: `TestAnUnreadableCopyOfTheRecordsIsWrittenAnew`.
