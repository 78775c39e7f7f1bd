# One member's give-up stopped the others' independent messages

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** In a busy channel with keepers, one member gave up a missing message and wrote a line. Once 16 MiB of later traffic was parked, the others stopped getting messages that did not depend on it. Each used a whole core, and three downloaded up to 840 MB in 45 s (real).
- **Cause.** The keepers pack all later traffic on top of that line. The others delivered copies of the independent messages, and kept the bundles parked. A full buffer drops its highest bundles, which were the ones with news.
- **Fix.** Once the buffer is half full, a waiting bundle whose messages are all on disk shrinks to a stub of about 300 bytes. If the wait ends, the stubs' bundles are fetched again.
- **Tests.** `TestIndependentMessagesFlowPastAMissingOne` covers the buffer. The case is `gaps/others_flow_on_after_one_member_gives_up`. It now passes, with 65 MB downloaded in the wait (real, one run).
- **Cost.** That traffic is downloaded twice. Stubs are not stored, so a restart downloads it again too. About 50,000 stubs fill the buffer, which is over an hour of the busiest channel, and the fault is then back.
