# An upgraded keeper pushed to an endpoint that had ended

- **Found by** a model acting as tester, in the first version of pushes by device, before any release (`cases/upgrade/format5_upgraded_keeper_revives_former_endpoint.py`).
- **How it showed** (real, 4 of 4). An upgraded phone left while its keepers ran bd7c819. Once those were upgraded, it was pushed again.
- **Cause.** A keeper appends rows to its file. Read by device, a row that the old keeper had replaced stood beside its successor.
- **Fix.** The file now begins with a word that says how to read it. Without that, only each key's latest row counts.
- **Test.** `TestAnOlderKeepersFileYieldsOnlyEachKeysLatestRow`, seen to fail.
- **Cost.** One more entry in the file, which bd7c819 skips.
