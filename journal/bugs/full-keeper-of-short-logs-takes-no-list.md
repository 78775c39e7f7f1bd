# Full keepers whose channels were all short could not be given a retention

**Found by** a tester.

**What happened.** The disks of a fleet filled while each channel had under 40 KB. `fleet set --retain-age`, which would have made room, never took effect.

**The cause.** A keeper stores a list on a full disk in the room of its reserve. That was sized only by the channels' needs, which round down to nothing for short logs.

**The fix.** A keeper always holds 64 KiB back.

**Tests.** `TestAKeeperWithOnlyShortLogsHoldsRoomForAList`, and `cases/quotas/full_keepers_of_short_logs_take_new_list.py`.
