# A session repeated all its lost segments in every round trip

- **Found by** a model that traced seeds 310000017, 310000038 and 310000069 of `--crowded`.
- **How it showed** (simulated). One of a phone's three sessions had the same segments on their way for over 20 s, each sent ten times, and 350 calls queued behind them. Its small packets passed, so it never counted as failing.
- **Cause.** The window bounded only new segments. After it had shrunk from 16 to 3, all 15 lost ones still left together, and overflowed the same queue.
- **Fix.** Lost segments are repeated as far as the window has room, oldest first.
- **Test.** `TestLostSegmentsAreRepeatedOnlyAsTheWindowHasRoom`. The three seeds pass.
