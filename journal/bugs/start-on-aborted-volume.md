# A start on a volume whose syncs all fail kept its channels shut

- **Found by** a model acting as tester, on real nodes (`cases/disk_damage/start_on_aborted_volume_reads.py`).
- **How it showed.** After ext4 had aborted its journal, a restart set each channel aside. `DiskError` said why, and they opened once the volume worked. Nothing was lost.
- **Cause.** A start syncs the log before the app reads it or a neighbour gets a receipt. There every sync fails, so nothing shows that the system's cache is on the disk.
- **Fix.** If nothing lies past the marks, the channel opens, reads and serves. A copied folder may not be durable even so, and it [gives no receipts](receipt-for-unwritten-bytes.md) until a sync works.
- **Test.** `TestStartOnAVolumeThatRefusesSyncsReadsAndServes`, which fails without the fix. The case passes (real).
- **Left.** With a record past a mark, the channel is still set aside. That is most likely the write whose sync failed, and the app would read it again after a reboot. Hiding it would be wrong if the app has read it and a power loss took the mark.
- **Cost,** by the code and not measured. Such a member confirms nothing for others until a sync works.
