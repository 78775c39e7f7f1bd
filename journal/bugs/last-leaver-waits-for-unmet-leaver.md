# The last leaver waited for a newcomer that it had never met, and that had left

- **Found by** a model, in the simulator.
- **How it showed.** Cat joins while Ann is off. Ann starts to leave, hears of Cat from the introducer, and sleeps. Cat leaves. Ann then kept her copy until `Discard`. Nothing was lost.
- **Cause.** Cat tells the introducer, which deletes her entry at its next sweep. Ann's later rosters lacked Cat, just as they would if Cat were switched off and her entry had expired. In that case Cat is owed the last copy.
- **Fix.** A roster ends with the last eight members that have left the channel. A node that takes a headcount stops expecting those. Earlier releases ignore the further bytes.
- **Tests.** `TestLastLeaverAfterAnUnmetNewcomerHasLeft` was an expected failure. `TestRostersNameTheLatestThatHaveLeftUntilTheyReturn` has the introducer's half.
- **Cost.** Up to 66 bytes in a roster, and 64 in the introducer's memory for each channel.
- **What is left.** An introducer has no disk, so it forgets at a restart, and once no member of the channel has registered for an hour. Ann then has the same files and packets as if Cat were only off, and must keep her copy.
