# Late keepers packed the same messages beside each other

- **Found by** counting packets and bytes on real nodes under overload. [The journal](../overload-with-the-feed.md#the-causes-of-the-collapse) has the figures.
- **How it showed.** All three keepers packed, readers met gaps whenever they changed keeper, and a delivery took 320 bytes in place of 250.
- **Cause.** A deposit went to the carrier, and after 0.5 s also to the first seat. A later seat packed what the first had postponed, and took a sibling that was silent for 0.7 s for dead.
- **Fix.** Only the first live seat packs. Later seats forward, and excuse a silence by how late their siblings answer.
- **Tests.** `TestALaterSeatForwardsWhatThePackerLacksBeforeItPacksIt` and `TestALateSeatLeadsOnlyAfterALongSilence` test the new rules. `TestAClientsBacklogIsSoonKeptInABusyChannelWhicheverKeeperGetsIt` and both jam cases were seen to fail.
