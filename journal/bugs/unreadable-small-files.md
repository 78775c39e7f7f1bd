# A small file that could not be read failed every backup, unseen

- **Found by** a model acting as tester (`cases/backups/unreadable_manifest_works_or_is_shown.py`).
- **Cause.** After a start only a backup reads these files, and its error went to the caller alone. Each file had its own code, so no place could say how to replace one.
- **Fix.** One table gives each of the store's small files its data from memory. A backup takes it from there, and `DiskError` is set until a commit has written the file anew, on other sectors.
  The settings, the key, the line and the budget are written anew too, and hints are removed. For those, the backup that met the fault fails, and the error stays until they can be read.
- **Result.** Five backups of five work in the case, where all had failed (real).

Two things were not in memory. `runs` was read at each trim, so a bad sector in it also stopped trimming for good. And once all sealed segments are trimmed, only the manifest has the heads after them, so the store now keeps its bytes.

The store's twinned files have one type and one rule: a copy that cannot be read counts as damaged if the other is good. That is safe because nothing takes effect until both are written.
We left the settings, the former memberships and the key tables on their own code. Each decides differently which copy counts, and none needed a change for this.

| Not built | Why |
| --- | --- |
| Keep every small file's bytes in memory | The cuts would be there twice, at up to megabytes |
| Only show the error | Backups would fail until someone replaced the disk |
