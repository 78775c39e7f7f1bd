# A backup left out the whole records after damage

**Found by** a model acting as tester, on real nodes: `cases/backups/holds_records_after_damage.py`.

**How it showed.** A node started on a full disk with two bad sectors, and was moved by `skein backup`. The backup succeeded, with 3 of 40 messages. A plain copy gave 36.

**Cause.** With no room for a remnant, the start leaves the file whole and the log ends at the damage. The backup copied only that far.

**Fix.** A log that has yet to be cut back is copied as it is.

**Test.** `TestBackupKeepsWhatHadNoRoomForARemnant` failed before the fix. The case passes.

**Cost,** by the code and not measured. Such a backup is larger by the records after the damage.
