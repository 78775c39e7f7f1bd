# Trimming outran the app when reads worked again

- **Found by** a model acting as tester, at bd7c819 (`cases/retention/readers_get_all_when_disk_recovers.py`).
- **How it showed** (real). Members with 20 s of retention failed all reads for 40 s. Apps that retried every 0.9 s then lost all 200 messages to `ErrTrimmed`.
- **Cause.** The second for which each entry must be readable ran during the fault. The store held its trims back, but only until the probe that ended the fault.
- **Fix.** Each probe during a read fault starts the reading time again, and it then lasts 10 s, since an app that has met errors retries slowly.
- **Test.** Seen to fail before: `TestAnAppHasTimeToReadOnceReadsWorkAgain`.
- **Cost,** by the code. A disk whose reads fail more often than every 10 s is not trimmed.
