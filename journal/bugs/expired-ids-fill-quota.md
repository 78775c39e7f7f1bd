# A channel with an empty log was full for good

- **Found by** a model acting as tester (`cases/quotas/expired_ids_take_no_room.py`).
- **How it showed** (real). With `--channel-bytes 100KB` and an age limit, nothing was kept after 1,950 short messages, though all had expired.
- **Cause.** The record of expired IDs counted against quotas. It grows to 16 MiB, and retention never shrinks it.
- **Fix.** It counts against no channel's or account's quota, and against at most half of `--disk`.
- **Rejected,** by argument. A smaller record at keepers would still pass a small quota, at 480 KiB, and would make more expired IDs look like holes.
- **Test.** `TestExpiredMessagesFillNoQuota` fails without the fix, for each of the three limits.
- **Cost.** An account can take that much more than its quota for each channel. A keeper passes `--disk` by as much as those records pass half of it.
