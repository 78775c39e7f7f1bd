# Gaps were given up one every 6 s, with nothing reported

- **Found by** a drawn seed, at bd7c819.
- **How it showed.** In seed 46780074 with `--overrun`, a phone had 157 open gaps, and messages still waited when the run ended (simulated).
- **Cause.** A gap that has been put off for a lower one is not searched for until that is decided. If its own search was lost, it was undecided too, and held up the next.
- **Fix.** Only a decided gap waits so.
- **Tests.** `TestDeferredGapsWhoseSearchesWereLostAreSearchedForTogether` fails without the fix. The seed passes on bd7c819 with it.
- **Cost.** None.
