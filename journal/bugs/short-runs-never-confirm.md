# Runs of a second never added up to a confirmation

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed** (real). One of three members was off. An app ran for 1 s at a time, with no call of `Sleep`. Its message was still `saved` after 45 runs, though it met the holder in each.
- **Cause.** The wait for further receipts was stored only in whole seconds from a run's first receipt, or at a `Sleep`.
- **Fix.** It is also stored after 125, 250 and 500 ms, so a run keeps at least half of its part, however it ends.
- **Tests.** `TestRunsThatAreKilledWithinASecondAddUpToAConfirmation` fails without the fix. `short_wakes/one_second_runs_confirm` passes (real).
- **Cost.** Three more writes of the settings in each run in which a message of an earlier run waits with too few receipts. `TestWaitForReceiptsAddsUpOverRuns` allows those.
