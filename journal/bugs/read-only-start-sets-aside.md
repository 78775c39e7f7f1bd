# A start on a read-only volume set channels aside for good

- **Found by** a model acting as tester, on real nodes (`cases/disk_full/read_only_start_reads_and_serves.py`).
- **How it showed.** Nothing was read, served or resent, the health check passed, and that stayed so once the volume was writable.
- **Cause.** A start syncs the log, and a sync asked for a descriptor that may write. Besides, a channel that any passing error had set aside was never tried again, and counted as no fault of the disk.
- **Fix.** A sync makes do with a descriptor for reading. Cutting a torn write waits for the next write, as on a full disk. A channel that a start could not open, for a reason other than what its files hold,
  shows in the node's `DiskError`. It is tried again after 1 s, and then up to every 16 s.
- **A miss.** The first fix left out the outbox's mark, which a start writes after a power loss (`disk_full/read_only_start_reads_after_power_loss.py`, by the same tester). That waits too.
- **Tests.** `TestStartOnAVolumeThatRefusesWritesReadsAndLaterSends` and `TestChannelThatAFaultKeptShutOpensOnceThatHasPassed` fail without the fix. The case passes (real).
- **Cost.** A bad sector in a file that a start reads now fails the health check, and is read again every 16 s, until the channel is mended or discarded.
- **Another miss.** A temporary or trimmed file that could not be deleted kept the channel shut (`disk_full/read_only_start_reads_beside_leftovers.py`). It now stays for the time being: `TestReadOnlyStoreOpensDespiteLeftovers`.
- **What is left.** A leftover that a later start could mistake for part of the log, or a replaced table of keys, keeps the channel shut until the volume is writable. So does [a volume whose syncs fail](start-on-aborted-volume.md).
