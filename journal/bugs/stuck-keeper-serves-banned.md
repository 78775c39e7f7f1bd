# A stuck keeper served against a lost ban

- **Found by** the drawn seeds, once their check of records no longer excused stuck keepers: 700340, 700359, 700489 and 700580 of `--attached`, among the first 600 or so.
- **How it showed** (simulated). Keepers that had lost two or three folders served phones without a ban or redaction that had been kept. The operator had accepted no loss.
- **Cause.** Having both siblings' annexes counted as being informed, even where the keeper had found that those may lack something kept.
- **Fix.** A stuck keeper is not informed. And one that was away while both siblings lost their folders compares again, so that it is stuck too.
- **Tests.** `TestAStuckKeeperIsNotInformed`, `TestAKeeperThatWasAwayWhileBothSiblingsLostTheirDisksIsStuck` and those seeds fail without the fix. `TestStuckKeepersServeWhatTheyHave` asked for the opposite, and now waits for `accept-loss`.
- **Cost.** While a shard is stuck, also by a false alarm, its keepers push nothing, and phones cannot fetch an owned channel's messages from them.
- **Caused by this fix,** and since [fixed](withheld-is-reported-missing.md): members reported such messages missing.
