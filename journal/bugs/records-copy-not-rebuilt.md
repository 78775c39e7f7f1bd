# A damaged copy of the records was never rebuilt

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** One copy was zeroed, and after two restarts the other. The moderator's ban was gone (real).
- **Cause.** Only a new record made the node write the files.
- **Fix.** A start that finds them unequal writes both anew.
- **Tests.** `TestFilesThatDifferAreWrittenAnewWithNoNewRecord`; case `disk_damage/ban_outlasts_loss_of_records_copy`.
- **Cost.** None.
