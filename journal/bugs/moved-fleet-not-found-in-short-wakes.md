# A brief waker never found a fleet that had moved

- **Found by** seed 91002638 of `skein-lab fuzz --brief`.
- **How it showed** (simulated). Four of five keepers moved before an attach had ended, and it never did.
- **Cause.** A phone asked for a later list only at its sixth unanswered hello. By the code that is after about 3 s at a round trip of 250 ms, which left too little of each wake.
- **Fix.** It asks at the fifth, after about 1.6 s.
- **Test.** `TestASilentServerIsReportedWithinAShortWake`, seen to fail before, and the seed.
- **Cost,** by the code. None. A list that is fetched during an attach is still not stored, so one wake must do for both.
