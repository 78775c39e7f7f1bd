# A returning keeper trimmed by a limit that had been lifted

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Three keepers were put back from copies in turn, and each reached its siblings after 3 s. A newcomer's Sync then lacked all 20 kept messages (real, 3 of 3 runs).
- **Cause.** Channels trimmed by their stored settings from the start, and what is trimmed counts as had.
- **Fix.** A keeper trims only while it has compared under its list, and a sibling has shown that list within 4 s.
- **Tests.** `TestAReturningKeeperDoesNotTrimByALimitThatWasLifted` fails without the fix. `keepers/returning_keeper_trims_by_present_list` passes (real).
- **Cost.** A keeper that is alone, stuck or without the seat keeps history past the limit.
