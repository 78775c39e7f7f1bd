# A join rewrote the settings for every need that came and went

- **Found by** `TestJoiningAKeptChannelTakesFewPacketsAndSyncs`, once keepers linked a moment later.
- **How it showed** (simulated). The mean member made 56 syncs, against a bound of 55.
- **Cause.** A need that was met counted as a try, and each try was written at once. That was 3.4 writes of the settings for each joiner.
- **Fix.** Until a run first sleeps or wakes, a further try for the same kind of need is stored only if it begins a rest.
- **Test.** The same, unchanged.
- **Cost,** by the code. The back-off for a later subject can begin one wake later.
- **Tried first.** The same in every wake. That shifted the timing of [two marginal seeds](catch-up-outlasts-brief-wakes.md), and they failed. Limiting it to crowds, or to 16 known members, saved nothing. We kept the present form because it disturbs those seeds least.
