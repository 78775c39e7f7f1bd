# Tests that were restored or replaced after format 5

A model read every test that changed between a80de10 and bd7c819, and found some that had become looser or were wrong. This page lists each change to an existing fault test since then, with its reason.

| Test | Change | Why |
| --- | --- | --- |
| `field/udp-blocked` in CI | Its four speed targets are judged again, and the switch that turned them off is gone. | The switch had outlived the fault that it hid. |
| `sync/lost_packet_fails_only_affected_member` | Cay's `Sync` must succeed. Bob's must fail with a reason, and he must report the gap in time. Both must have both lines once Ann is back. | It demanded that Bob's succeed, against the promise that a `Sync` waits for what a neighbour has named: see [half-sent-messages](half-sent-messages.md). |
| `disk_full/read_only_start_reads_after_cut_trim`, `disk_full/new_limit_frees_room` | They reach their setting more surely. The verdicts are the same. | Each missed it in one run of three. |
| `apps_check.py`, `apps_run.py` | An act that answers `partial` may have had its effect. | A purge bans before it syncs, as documented. |
| The judge's rule on repeats | An entry that stands, and follows only void tries, must not be a repeat. | It demanded the [bug](bugs/retry-of-a-void-try.md). Seed 1870 with `--attached` draws that. |
