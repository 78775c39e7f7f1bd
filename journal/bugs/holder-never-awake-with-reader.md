# What keepers had trimmed or refused never reached a brief waker

- **Found by** `skein-lab fuzz --brief`, at 00d65edb.
- **How it showed** (simulated). In 17 of 42 failing seeds, phones lacked messages after 40 minutes, while other brief wakers held them.
- **Cause.** Only a link brought those. That takes two wakes that overlap, and a cold start lost what the last had parked.
- **Fix.** [Loans](../loans.md) through the keepers.
- **Test.** Seen to fail before: seeds 521, 858, 9202, 9265, 50193, 50375, 51000147 and 51000208. `TestRefusedMessagesReachAPhoneThatIsNeverAwakeWithTheirHolder` is the quick one.
- **Cost,** by the code. Up to 64 MB of a keeper's memory. A lender uploads each message three times, and its `Sync` waits up to 1 s for that. A tester found that 3 s failed every short `Sync` on a thin uplink (`cases/keepers/sync_works_while_lending.py`). Loans do not travel in parts.
