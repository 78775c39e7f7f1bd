# The index of trimmed posts took the disk budget

- **Found by** a model acting as tester. It came with [the index of posts](../index-of-posts.md#the-whole-log), and was never released.
- **How it showed** (real, one run each). A node with 570,000 keyed messages got a budget of 12 MB. It kept 30,200 messages, and still took 12.2 MB, of which 5.6 MB was the old table. With the fix it keeps 43,400 in 10.1 MB.
- **Cause.** A table lost its dead rows only when new posts brought a merge, which a quiet channel never has. The budget counted the whole table, and trimmed the log to make room for it.
- **Fix.** A table that is half trimmed starts a merge by itself. Until that has run, the index takes at most an eighth of a channel's share from its log.
- **Test.** `TestTheIndexOfAQuietLogShrinksAfterALargeTrim`, seen to fail before. The eighth has only the real run above.
