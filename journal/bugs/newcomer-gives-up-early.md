# A newcomer gave a missing message up before its app's time

- **Found by** drawn seed 97016653 with `--no-carriers`. We first took it for a fault of the judge.
- **How it showed** (simulated). The app had set `GiveUpAfter` to 49 s, and the message was given up 35 s after its report.
- **Cause.** A newcomer passes what all its neighbours have given up, as if they had trimmed it. Otherwise it would wait for good. That also cut short a wait which the app had timed.
- **Fix.** Once such a message is reported, `GiveUpAfter` decides, if it is set.
- **Test.** `TestSeedInWhichAFirstJoinIsTakenForImpatience`, which was an expected failure.
- **Cost.** That newcomer waits as long as its app has asked.
