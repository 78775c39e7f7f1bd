# `WaitKept` waited for the author's catch-up

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Among 150 members, a reader knew a message kept in 0.2 s. Its author, on 0.5 Mbit/s, waited 26 to 29 s (real, 2 of 2 runs).
- **Cause.** It demanded that the message be confirmed, which in a large channel waits until the author has caught up.
- **Fix.** Receipts that come while the author is behind are enough.
- **Tests.** `TestAnAuthorInALargeChannelIsToldBeforeItHasCaughtUp` covers the engine's part, and `keepers/kept_is_reported_during_catch_up` the whole (real).
- **Cost.** Such a message is kept while its state is still `Saved`.
