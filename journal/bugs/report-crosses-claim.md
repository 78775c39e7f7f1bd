# A report of a missing message can cross a keeper's claim (a limit)

- **Found by** seeds 91018624 and 84002770 of `skein-lab fuzz --brief`, at 62545ba5.
- **How it showed** (simulated). A sleeping author gave the keepers a message 18 ms and 185 ms before another phone reported it missing. In the second, the report was withdrawn after 0.4 s.
- **Cause.** A report rests on answers that are at least one trip old, and the keeper's claim was on its way.
- **No fix is possible.** A further question only moves the window. The judge still counts these, in about one seed of 3,500. [limits.md](../../docs/limits.md#order-means-waiting) states the limit.
- **Test.** `TestSeedsThatShowOpenBugsOfBriefSleepers`, expected to fail. Any change of timing can hide it.
