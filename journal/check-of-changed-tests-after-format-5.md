# A second reading of the tests changed since bd7c819

A model that wrote none of the changes read them, up to 9fe0bc5c. Two existing checks had become looser. Both are repaired.

| Change | Verdict |
| --- | --- |
| `TestNoInterleavingHidesAKeptMessage` sends `accept-loss` | **Looser.** Without that, 578 of 600 seeds end unhealed, though none hides a message. It passed a planted false alarm. The reader's `TestFaultsAtOneSeatNeverNeedTheOperator` now catches that. |
| `apps_check.py` counts `partial` acts | **Looser,** since a refused ban signs nothing. Now narrowed. |
| Stuck keepers may miss a ban | A new check was withdrawn, with a reason. Now documented. |
| A vanished member may cost 40 links, not 20 | A new test's bound was raised. The cost is recorded. |
| A void message's retry sends nothing | A new test, reversed to fit released promises |
| `udp-blocked` judges its targets | Stricter |
| Simulated `accept-loss` forfeits promises only after two losses | Stricter |
| `sync/lost_packet_fails_only_affected_member` | Justified: it contradicted a promise. It passes. |
| `disk_full/new_limit_frees_room`, `disk_full/read_only_start_reads_after_cut_trim` | As strict. Both pass. |
| Keepers pass a message only on a member's word | Replaced, with the same limits |
| The judge: void tries, segments' marks, keepers' gaps | Justified. The first two now have pinned seeds. |
| `ErrBusy` for a trimmed answer; another keeper's tunnel | As strict |
| Browser waits; `fleet_operations/replace_outlasts_restart` | Only their setup changed. |
| `keepers/keeper_goes_on_without_damaged_record` | The verdict is as strict, but **its one run missed its setting.** |
| `open.txt` | Seven fixed cases were still listed, and are now struck. `pushes/new_keepers_push_no_old_message`, a known bug, was struck and listed again. It passed one run. |

No older pinned seed changed, and no test from bd7c819 gained an expected-failure mark. A scan found no new test without an assertion. New skips concern root, file dates and long tests. Other copied cases equal their originals, except that `main_job.py` lacks an option and diagnostics.

## What became of the reader's requests

| Request | Result |
| --- | --- |
| Make `keepers/keeper_goes_on_without_damaged_record` reach its setting | It reached it and passed in both runs since [its fix](bugs/keeper-mends-for-ever.md), unchanged. It is no longer open, so a miss now shows. |
| Keep both triggers of `keepers/rollback_is_noticed_after_refill` | `keepers/rollback_is_noticed_beside_lagging_keeper` has the slow line, and [found another bug](bugs/lagging-keeper-vouches.md). |
| Add the testers' `upgraded_keeper_never_gets_long_record`, `backup_takes_older_second_device` and `format5_from_now_fetches_all_history` | Those scripts were not saved. By their names, `format5_keeper_never_gets_long_record` and `format5_backup_takes_second_device` are the first two. The third is still lacking. |
| Pin a seed for the keepers' gaps (5088b2b1) | Not done. Three drawn suites with keepers pass without that excuse. |
| Record the 578 of 600 as a cost | [Done](bugs/rollback-beside-lost-folder.md) |
