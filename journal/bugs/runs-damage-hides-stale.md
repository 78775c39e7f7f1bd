# Damage to `runs` turned a stale position into a trimmed one

- **Found by** a model acting as tester, on real nodes (`cases/disk_damage/position_is_stale_after_bad_sector.py`).
- **How it showed.** A position from before a wipe gave 410 in place of 409, so an app would go on without skipping what it has.
- **Cause.** A damaged file counted as empty, and a position that no run covers counts as trimmed.
- **Fix.** A damaged file stands for one run that matches no position, and the next trim stores that.
- **Test.** `TestPositionOfAnotherLogIsStaleAfterDamageToTheRuns`, which fails without the fix.
- **Cost.** This log's own trimmed positions from before the damage are stale too, so the app reads again.
