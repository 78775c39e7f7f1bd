# A deposit of a packed copy behind a gap never ended

- **Found by** seed 25 of `--brief`, while keepers were being changed to go by a word.
- **How it showed.** Each `Sync` of that phone waited 3 s for the deposit (simulated).
- **Cause.** The bundle held no new message, so its gap held up nothing, and the keepers never searched for it.
- **Fix.** Keepers search for every ID that a depositor disclaims.
- **Tests.** `TestKeepersPassAGapThatHoldsUpOnlyAPackedCopy` fails without the fix.
- **Cost.** None.
