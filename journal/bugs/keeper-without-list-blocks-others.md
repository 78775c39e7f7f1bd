# A keeper that could not store the list stopped the two sound ones

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** After a change of the list and one restart, nothing was kept, even after `accept-loss` (real, 3 of 3).
- **Cause.** It told nothing under the new list, but its answers kept it from being fenced.
- **Fix.** An answer under an older list counts as silence.
- **Tests.** `TestAKeeperThatCannotStoreTheListIsFenced` fails without the fix. `fleet_operations/sound_keepers_go_on_beside_failed_disk` passes (real).
- **Cost.** None.
