# A retry on a read-only volume returned "saved", and the message was lost

- **Found by** a model acting as tester, at bd7c819 (`cases/retries/retry_on_aborted_volume_arrives.py`).
- **How it showed** (real). ext4 turned read-only during a send's sync, so the send failed. After a restart on that volume the retry got 200. A remount then took the message, and nothing reported it. `CreateOnce` and `SetDiskBudget` were lost in the same way.
- **Cause.** A start reads from the system's cache, which also shows the bytes of a failed sync. Three calls had a shortcut for work that is already done, and it trusted what the start had read. The [older rule](start-on-aborted-volume.md) set a channel aside if anything lay past the outbox's mark. But a journal entry carries the new mark with it, so nothing did.
- **Fix.** A call that writes nothing succeeds only if this run has synced what it found.
  - A known key whose message is not yet in the log, and every wait for a commit that writes no settings, fails while the store is unsettled.
  - A store is also unsettled while the journal has not been replayed into its files. That covers a volume whose later syncs succeed and do nothing, which the tester had not tried.
  - `CreateOnce` and `SetDiskBudget` write again unless the start synced the folder. The budget is also written again after a failed change, since the disk may have either value.
  - A full disk takes no replay either. My first version refused retries there too, and drawn seed 23 objected, rightly. The start now syncs the journal itself in that case, which it had never done.
- **Tests.** Seen to fail before: `TestRetryOfASendWhoseSyncFailedIsSavedOnlyByASync`, in both forms, and `TestRetriedCallOnAnAbortedVolumeFails`.
- **Cost,** by the code. A member that was killed, and whose volume is then read-only, so that it takes no replay, gives no receipts until it does.
