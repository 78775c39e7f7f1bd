# A damaged record that nobody else has is never mended (open)

- **Found by** a model acting as tester, at bd7c819 (`cases/bugs/keeper_mends_for_ever.py`).
- **How it showed** (real). Four bytes went bad in a record that only one keeper had, and that was never kept. That keeper stayed broken after a give-up and `accept-loss`. Now that a keeper no longer gives up what a sibling cannot serve, its two siblings also stay filling, so the channel is not kept at all.
- **Cause.** Nothing ends the wait for a damaged record: no parked bundle is behind it, and `accept-loss` acts only on shards that are comparing.
- **Fix.** None yet. `accept-loss` should give such records up. The change that made it worse stays, since the bug before it lost kept messages.
- **Test.** The case, which is expected to fail.
