# A segment that a full disk left empty was taken for damage

**Found by** a model acting as tester, on real nodes, within half an hour of the change that caused it: `cases/disk_full/is_not_taken_for_damage.py`.

**How it showed.** After a full disk and a clean restart, a node said that damage had cut its log. One that had once been restored then refused sends while any member was off.

**Cause.** The fix for [a bad first sector](first-sector.md) took every log with no header for one that had lost it. A new segment whose header found no room has none either.

**Fix.** Such a file counts as damaged only if it holds a good record.

**Test.** `TestSegmentThatGotNoHeaderIsNoDamage` failed before the fix. The case passes.

**Cost,** by the code and not measured. None in time or disk.
