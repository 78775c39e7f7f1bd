# Pushes by device: a first attempt that was held back

[pushes-by-device.patch](pushes-by-device.patch) gives each device its own subscription and back-off, and makes the end of a subscription outlast a leave. It has its own journal pages.
It is not applied, because a model that tested it found six faults that bd7c819 does not have. Each failed 3 of 3 runs on real nodes. The patch has their cases too.

| Case | What goes wrong |
| --- | --- |
| `resume_offline_loses_pushes` | `Resume` on a sleeping phone that is offline succeeds, and no push comes afterwards. |
| `pause_ends_other_devices_pushes` | `Pause` ends another device's pushes, if that or the keepers run bd7c819. |
| `reinstall_keeps_old_endpoint` | After a reinstall with the same key, a new endpoint does not end the old one. |
| `upgrade_mutes_endpoint_with_query` | A stored endpoint with a query gets no push after the upgrade. |
| `upgrade_revives_ended_subscription` | A leave amid a rolling upgrade is undone. |
| `leaver_opened_asleep_sends` | A node that is opened asleep sends packets. |

Another model found two gaps in the fix: `offline_pause_keeps_pushing` and `kill_after_discard_keeps_pushing`.

The mistake was one large change. The gateway's errors, the back-off for each endpoint, the clock and the void flood do not depend on devices, and can go in first, each by itself.
