# A backup of format 2 was not known for one

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** The restored node took a retry at once, and every log had the text twice (real).
- **Cause.** Only later backups say in their settings that they are one.
- **Fix.** Such a backup lacks the spare settings, which a folder of format 2 always has. Settings of that format with no spare are marked as restored, before the spare is written.
- **Tried first.** The lack of the file `lock`. But locking makes that file before anything else can be written, so a crash would lose the sign.
- **Tests.** `TestBackupOfFormat2Recovers`; case `upgrade/format2_backup_recovers`.
- **Cost.** A folder of format 2 that has lost its spare recovers needlessly.
