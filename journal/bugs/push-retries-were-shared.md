# A channel's endpoints shared their retries

- **Found by** a model acting as tester, at bd7c819 (`cases/pushes/retries_outlast_busy_chat.py`, `cases/pushes/failing_endpoint_delays_no_other.py`).
- **How it showed** (real). A short chat used up "some hours" of retries in 40 s, and one bad endpoint held back another's push for over 45 s.
- **Cause.** There was one pause for the channel, and one count of tries, which news spent and did not reset.
- **Fix.** Each endpoint waits as long as it has been failing, up to 5 minutes, and is given up 3 hours after its last news. News is tried at once, but not before `Retry-After`, or within 10 s of a refusal.
- **Test.** `TestEachEndpointHasItsOwnRetries`, `TestRetryAfterIsHonouredThoughMoreIsWritten` and `TestAPushIsTriedForHoursAndThenNoMore`, seen to fail.
- **Cost.** None measured.
