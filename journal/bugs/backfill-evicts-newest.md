# Old history pushed the newest kept messages out of the keepers

- **Found by** a model acting as tester, at 00d65edb (`cases/quotas/old_history_evicts_no_newest_message.py`, `quotas/kept_message_outlasts_upload_of_its_history.py` and `keepers/restored_keeper_evicts_no_news.py`).
- **How it showed** (real). Under `--retain-bytes`, a sleeper's `Sync` succeeded without the channel's newest message.
- **Cause.** History that fills a hole enters the log last, and the log is trimmed from its start.
- **Fix.** A keeper stores how many bytes came late, and adds them to its limit until all before them has gone. Declining such history would leave visitors without it. Filling only up to the limit would keep the oldest part, and lose the newest message at the next send.
- **That bred a bug,** which a tester found (`cases/quotas/retention_frees_room_after_backfill.py`). The history filled a quota, which then refused the messages that would displace it. It now never counts against its own channel's new messages (`cases/quotas/later_quota_leaves_room_after_backfill.py`). The account's other channels are let off twice the byte limit, and a quarter of that history.
- **Test.** Seen to fail before: `TestOldHistoryDoesNotPushOutNewerMessages` and `TestOldHistoryLeavesRoomInAQuotaForWhatDisplacesIt`.
- **Cost,** by the code. A channel exceeds the limit by that history until new messages have displaced it. Only a quota bounds it.
