# A join rewrote the settings for every need that came and went

- **Found by** `TestJoiningAKeptChannelTakesFewPacketsAndSyncs`, once keepers linked a moment later.
- **How it showed** (simulated). The mean member made 56 syncs, against a bound of 55.
- **Cause.** A need that was met counted as a try, and each try was written at once. That was 3.4 writes of the settings for each joiner.
- **Fix.** In one wake, a further try for the same kind of need is stored only if it begins a rest.
- **Test.** The same, unchanged.
- **Cost,** by the code. The back-off for a later subject can begin one wake later.
