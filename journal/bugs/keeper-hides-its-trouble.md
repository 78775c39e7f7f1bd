# A keeper hid its trouble

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** An empty keeper with an old list was healthy. A hung read hung `/healthz`. An unreadable channel showed only as "filling" (real).
- **Cause.** Health accepted zero seats, the status waited for the node's mutex, and it had no field for the error.
- **Fix.** Health needs a list that another keeper has shown. The status answers during a stall, and names one unreadable channel with its error.
- **Tests.** `TestAKeeperWhoseListNobodyHasConfirmedIsNotHealthy`, `TestAStalledKeeperSaysSo` and `TestTheStatusNamesAChannelThatCannotBeRead` fail without the fixes. `fleet_operations/wiped_keeper_fails_health_check`, `fleet_operations/stalled_keeper_fails_health_check` and `fleet_operations/keeper_names_unreadable_channel` pass (real).
- **Cost.** None.
