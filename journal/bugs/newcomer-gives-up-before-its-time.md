# A newcomer gave a message up before its `GiveUpAfter` was over

- **Found by** `skein-lab fuzz --brief` at 027ec258, seed 57001942.
- **How it showed** (simulated). A phone that keeps everything gave an ID up 36 s after its report, where the app had allowed 50.
- **Cause.** A join does not end while a message is missing. Newcomers that had given the ID up took it for their start, and spoke of it as trimmed. That is consent for the next newcomer.
- **Fix.** What a newcomer with a timer has reported as never spread stays so until the timer ends.
- **Test.** Seen to fail before: `TestANewcomersTimerOutlastsOtherNewcomersGivingUp`.
- **Cost.** If such an ID does spread and is trimmed meanwhile, the newcomer waits out its timer.
