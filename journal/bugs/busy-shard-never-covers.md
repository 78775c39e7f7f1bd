# Beside a dead keeper, a restart under load stopped the shard

- **Found by** a model acting as tester (`cases/fleet_operations/rolling_restart_works_beside_dead_keeper.py`).
- **How it showed** (real). One keeper was dead, and the other two were restarted in turn, each after the other's `/healthz`. The second waited for the dead one for good, and 4 to 6 of 6 channels kept nothing.
- **Cause.** A keeper stood for the fenced one only after a poll that left it no debt in the shard, which a busy one rarely has. And it was healthy before that.
- **Fix.** Each debt says as of when it is paid. The keeper needs only what its sibling had on first showing the fence. One that has filled from a single sibling counts as filling until it can do the same for that one.
- **Test.** `TestTwoBusyKeepersRestartInTurnBesideADeadOne` fails without the fix.
- **Cost.** None.
