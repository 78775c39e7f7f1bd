# A dead keeper slows each attach under a quota (open)

- **Found by** a model that tested [our fix](refused-attach-takes-quota.md), at b6981daf (`dead_keeper_slows_every_attach`).
- **How it shows** (real). In a fleet of over three, 10 of 15 attaches took 3.2 s, against at most 0.4 s before. All succeeded.
- **Cause,** by the code. A keeper asks its siblings for room, and waits its full time even for one that has long been silent.
