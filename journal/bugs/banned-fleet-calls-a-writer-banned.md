# A sleeping writer was told that he was banned, after the channel had moved to another fleet

**Found by** a tester, which was a model, on real nodes.

**How it showed.** His previews and summaries failed with `not_admitted` until he woke the channel.

**The cause.** A keeper whose fleet is banned serves nobody, and gave everybody the refusal for a banned member.

**The fix.** For previews, summaries and skips it has a refusal of its own, which apps get as `ErrNoKeepers` with the advice to wake the channel. Older phones give that error for any refusal that they do not know. Other calls keep the old refusal, since older phones end their notices on it. [A later fix](banned-phone-reads-from-a-cut-off-member.md) covers `Subscribe` and `WaitKept`.

**The test.** `TestABannedFleetCallsOnlyABannedSleeperBanned`, and `cases/previews/sleeper_is_not_called_banned_after_change_of_fleet.py`.

**The cost.** A new value in the protocol. A banned fleet of an earlier release still gives the wrong error.
