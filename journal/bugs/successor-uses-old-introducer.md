# New keepers registered at an introducer that had been replaced

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** After all three were replaced, a newcomer found none of them (real).
- **Cause.** A successor got the ticket, which names the first introducers.
- **Fix.** An open channel's last change of introducers is a part of its annex.
- **Tests.** `TestAChangeOfIntroducersOutlastsEveryDisk` fails without the fix. `keepers/new_keepers_use_new_introducer` passes (real).
- **Cost.** None.
