# A keeper with a read-only disk held up every command

- **Found by** a model acting as tester (`cases/fleet_operations/commands_report_failed_disk.py`).
- **How it showed** (real). `revoke` and `drain` waited out their hour and failed, although two keepers had the list. With that keeper dead they succeeded.
- **Cause.** The command waited for each keeper that answered.
- **Fix.** One that lacks the list and reports a failing disk counts as silent, as it does for its siblings.
- **Test.** `TestAKeeperThatCannotStoreTheListCountsAsSilent` fails without the fix.
- **Cost.** None.
