# One bad first sector took a whole file with it

**Found by** two models acting as testers, on real nodes: `cases/disk_damage/log_outlasts_its_first_sector.py` and `disk_damage/outbox_outlasts_its_first_sector.py`.

**How it showed.** With the first 512 bytes of the last segment zeroed, a start deleted the file, and 20 confirmed messages that were whole in it.
With the same sector of `outbox` zeroed after a power loss, 20 saved messages were never sent. Neither loss was reported.

**Cause.** The header holds the mark that says how much was synced, and it is the one sector that every commit rewrites. A file with no header was
read as if its mark were zero. Everything in it then counted as a torn write, and a torn write ends the file at its first hole.

**Fix.** A lost header now means "unknown", and any part of the file may have been synced.

- A log with no header and a good record keeps a remnant, and counts as shortened. So does a later segment. At first an empty file did too, [which was wrong](empty-segment-taken-for-damage.md).
- An outbox with no header is read past its holes. Entries that neither it nor the spare has are counted as lost.
- A read that fails while the scan looks for records after the damage now fails the start. It used to mean that there were none.

**Tests.** `TestBadFirstSectorOfALogSparesItsOtherRecords` and `TestBadFirstSectorOfTheOutboxSparesItsOtherEntries` failed before the fix. Both cases pass.

**Cost.** A power loss that tears the header of a file in its very first commit now looks like damage, and may start a needless recovery.
