# A brief waker with many gaps searched for three at a time

- **Found by** `skein-lab fuzz --brief`, seed 57004416, soon after 027ec258.
- **How it showed** (simulated). Of 17 gaps, a phone decided 9 in 40 minutes.
- **Cause.** Searches start slowly, in case the channel is congested. That start began again in each wake, and the wake ended first.
- **Fix.** A search for an ID that keepers deny counts as having spread if it did so in an earlier wake.
- **Test.** Seen to fail before: `TestSearchesThatHaveSpreadAllResumeAtOnce`.
- **Cost,** by the code. Such a wake sends all its searches at once.
