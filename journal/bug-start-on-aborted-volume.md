# A start on a volume whose syncs all fail keeps its channels shut (open)

- **Found by** a model acting as tester, on real nodes (`cases/bugs/start_on_aborted_volume.py`, which is expected to fail).
- **How it shows.** After ext4 has aborted its journal, a restart sets each channel aside. `DiskError` says why, and they open once the volume works. Nothing is lost.
- **Cause.** A start syncs the log before the app reads it or a neighbour gets a receipt. There every sync fails, so nothing shows that the system's cache is on the disk.
- **Not built.** Opening only what lies under the marks. A copied folder may not be durable even there, so the member would also have to refuse receipts and a leaver's log until a sync works.
