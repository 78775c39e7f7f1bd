# A full keeper could not take the limit that would free it

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** `fleet set --retain-bytes` never took effect on full volumes (real).
- **Cause.** A list takes effect once it is stored, and that write did not borrow the reserve.
- **Fix.** It does.
- **Tests.** `TestAFullKeeperBorrowsRoomForANewList` fails without the fix. `quotas/full_keepers_take_new_list` passes (real).
- **Cost.** None.
