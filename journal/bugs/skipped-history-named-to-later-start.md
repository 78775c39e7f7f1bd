# A returning member from now gave a later one a false gap

- **Found by** a model acting as tester, on real nodes (`cases/from_now/stale_member_can_sync.py`).
- **How it showed.** `Sync` took 33 s, and left a gap at height 21 at a member whose start was at 1,598.
- **Cause.** A member from now with an empty log names the end of what it has skipped, so that a newcomer learns that there is history. It named that to everybody, and nobody held it.
- **Fix.** It is not named to an asker whose floor is above it.
- **Test.** `TestHistoryThatASleeperSkippedIsNoGapForALaterStart`, seen to fail before.
- **Wrong guess.** The asker's top does not serve, since a member from now with an empty log has none.
- **Cost,** by the code and not measured. None in time or traffic.
