# A rolled-back keeper hid the loss of a kept message

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** One holder was rolled back and the other wiped, while the third had been down. All said ready (real, 3 of 3).
- **Cause.** Two whole disks were enough, and a keeper cannot tell that it was rolled back.
- **Fix.** Beside a lost disk, one of the other two must have been ready and in touch all along, with no overdue debt. Otherwise the shard is stuck. See ../acting-on-fresh-news.md.
- **Tests.** `TestARollbackBesideALostFolderIsReported` fails without the fix. `keepers/rollback_is_noticed` passes (real). `TestAKeeperThatKnowsOfWhatItLacksIsNoWitness` covers a third keeper that lags.
- **Cost.** False alarms, such as a folder that is lost while all three are down. Under the dense faults of `TestNoInterleavingHidesAKeptMessage`, 578 of 600 seeds need `accept-loss` (simulated). The message is reported, not saved.
