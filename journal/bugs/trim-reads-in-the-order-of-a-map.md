# Planning a trim read the log in the order of a map

- **Found by** CI. Two runs of seed 20019 differed, in about a third of all tries. It gives no wrong answer, but such a seed cannot be replayed.
- **Cause,** from a log of every search of an index. `uncited` looked up the cites of unproven bundles in a map's order. That decides which pages are cached, and a simulated failing disk draws for each read. The loop is old, and other changes had made this seed reach it.
- **Fix.** It goes by the bundles' IDs.
- **Test.** `TestSeedsWithFailingDisksReplayExactly`.
