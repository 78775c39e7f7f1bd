# A dead keeper slowed each attach under a quota

- **Found by** a model that tested [our fix](refused-attach-takes-quota.md), at b6981daf (`keepers/attach_is_fast_beside_dead_keeper`).
- **How it showed** (real). In a fleet of over three, 10 of 15 attaches took 3.2 s, against at most 0.4 s before. All succeeded.
- **Cause.** A keeper asks its siblings for room, and waited its full time even for one that had long been silent.
- **Fix.** It does not ask one that it has not heard for 5 s.
- **Test.** `TestAnAttachUnderAQuotaDoesNotWaitForAKeeperThatHasLongBeenDead`: 3.3 s without the fix (simulated).
- **Cost.** None: a silent sibling was taken to have room anyway. An attach in the first 5 s after a death still waits.
