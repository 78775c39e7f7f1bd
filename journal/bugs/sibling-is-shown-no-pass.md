# Keepers of a fleet with no role would not show each other a pass

- **Found by** seed 820452 of `--keepers --owned`, when a change of timing made it fail again. [Its earlier fix](unlinked-keeper-parks-for-good.md) had not been traced to it.
- **How it showed** (simulated). One keeper had logged a message. Its two siblings, linked to it, left that message parked for good.
- **Cause.** Siblings admit each other's links whatever the records say of their fleet. But a node listed a third key's credentials only to a neighbour with a role, so they never got the author's pass.
- **Fix.** It lists them on any link that it has admitted.
- **Test.** `TestASeedInWhichAKeeperNeverLogsAnUnkeptMessage` failed without the fix and passed with it, on the same draws.
- **Cost.** None.
