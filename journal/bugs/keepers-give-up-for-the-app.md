# A reader gave a message up on its keepers' word

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Nobody trimmed or gave up a question. A reader with a retention limit skipped it unasked, and read its answer first (real, 3 of 3 runs).
- **Cause.** The keepers had inferred a give-up, and answered `Passed`. A member whose neighbours all say that gives up too.
- **Fix.** Keepers say `Passed` only to each other, and phones do not count it from older ones. Keepers tell their neighbours of a second author's parked message, so the reader reports the question missing.
- **Tests.** `TestAReaderGivesNothingUpOnTheKeepersWord` and `TestAKeepersPassedIsNoConsent` fail without the fix. `gaps/keepers_skip_nothing_for_the_app` passes (real).
- **Cost.** A newcomer that meets only keepers now has to give such a message up itself.
