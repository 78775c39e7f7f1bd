# One member's give-up stopped the others' independent messages

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** In a busy channel with keepers, one member gave up a missing message and wrote a line. Once 16 MiB of later traffic was parked, the others stopped getting messages that did not depend on it. Each used a whole core, and three downloaded up to 840 MB in 45 s (real).
- **Cause.** The keepers pack all later traffic on top of that line. The others delivered copies of the independent messages, and kept the bundles parked. A full buffer drops its highest bundles, which were the ones with news.
- **Fix.** Once the buffer is half full, a waiting bundle whose messages are all on disk is abridged: it keeps their headers, and drops their texts.
- **A first fix failed.** It shrank such a bundle to a stub of 300 bytes, and fetched it again when its wait ended ([patch](../patches/parked-stubs.patch)). A second tester showed that every holder may have trimmed it by then, so that the member reported missing bundles and false gaps (real, 4 of 4 runs).
- **Tests.** `TestIndependentMessagesFlowPastAMissingOne` covers the buffer. The cases are `gaps/others_flow_on_after_one_member_gives_up` and `gaps/parked_messages_come_after_the_keepers_have_trimmed`.
- **Cost and limit.** The headers still take room. By a calculation about 100,000 messages fill the buffer, and the fault is then back. A full cure would have the keepers pack independent messages apart.
