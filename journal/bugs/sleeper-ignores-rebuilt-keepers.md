# A sleeping phone never found keepers that were rebuilt at the same addresses

**Found by** a tester, which was a model, on real nodes.

**How it showed.** After all three keepers had been replaced, a phone that started asleep got `no_keepers` for its summaries, and its pause never reached the fleet.

**The cause.** It asked the silent addresses for a later list, and dropped the answers because it was asleep.

**The fix.** A sleeping node takes those answers while any of its calls waits.

**The test.** `TestASleeperFindsSuccessorsAtItsKeepersAddresses`, and `cases/keepers/sleeper_finds_rebuilt_keepers.py`.

**The cost.** None.
