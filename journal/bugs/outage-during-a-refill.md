# An outage during a refill was taken for a loss

- **Found by** a model that tested the fixes to keepers' readiness, which had caused it (`cases/fleet_operations/replace_outlasts_restart.py`).
- **How it showed** (real). During a plain `replace`, the newcomer and one other keeper were down for 6 s. The shard stayed stuck, though no folder was lost.
- **Cause.** A refill trusts two disks only if one has stayed in touch, since a restarted one may have been rolled back. That proof lived in memory, and had to hold again at each restart of the refill.
- **Fix.** The newcomer stores that it was filling while both siblings were ready and abreast, and tells them. My first version asked that of only one. A model then showed that the other may lag, so that a rollback went unreported (`keepers/rollback_is_noticed_beside_lagging_keeper`). A keeper that is still fetching no longer calls itself abreast.
- **Test.** Seen to fail before: `TestAnOutageDuringARefillIsNoLoss`, `TestARollbackBesideALaggingKeeperAndARefillIsReported`.
- **Left.** An outage before the refill has begun still shows as stuck. Under the dense faults of `TestNoInterleavingHidesAKeptMessage`, 578 of 600 seeds need `accept-loss` (simulated). With faults at one seat only, none does.
