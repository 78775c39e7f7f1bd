# A `Resume` missed a push after a fast clock was corrected

- **Found by** a tester, which was a model. It is in the seventh release.
- **How it showed** (real). Bob resumed a channel offline, with his clock two minutes fast. His app restarted with the clock corrected, and the message that had been kept meanwhile was never pushed.
- **Cause.** The call tells the keepers how long it has waited. After a restart that is the time since its stored date, which was now in the future, and counted as no wait.
- **Fix.** A date in the future counts as the longest wait, which is an hour.
- **Tests.** `TestAResumeIsOwedItsPushesAfterAFastClockIsCorrected`, and the case `subscriptions/resume_misses_no_push_after_the_clock_is_corrected`.
- **Cost.** Such a phone can get a push for a message from the end of its pause. In the test the push comes five times, as it does if the clock stays fast.
- **What is left,** from reading the code. If the clock is set back by less than the call has waited, nothing shows the step, and what was kept in that much time after the `Resume` is not pushed.
