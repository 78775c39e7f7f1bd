# A lost bundle stayed missing after all its messages had come

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** A carrier's bundle was lost with the carrier, and the author sent its message again. Every log had every message, yet the members listed the bundle as missing and were never synced (real).
- **Cause.** Only the arrival of that very ID withdrew a report.
- **Fix.** A report is also withdrawn once all that is parked behind the ID is in the log, and no `Sync` waits for it. Those bundles are dropped. A report stays if nothing is parked behind it at all, as after an eviction.
- **Tests.** `TestMissingBundleIsWithdrawnOnceItHoldsUpNothing`; case `gaps/report_is_withdrawn_when_all_arrives`.
- **Cost.** None.

## Does the case still test it?

One run on a busy machine did not reach its setting. With the withdrawal taken out, the case fails 2 of 2 runs, on an ID that is no message. Unchanged, it passes 13 of 13 (real). So it does.

On overloaded cores it missed its setting in 2 of 10 runs, since it gave all three bystanders 1 s to park the short message. It now goes by those that have, and also requires that what they miss is no message.
Under the same load it then passed 10 of 10, and failed 2 of 2 without the withdrawal.
