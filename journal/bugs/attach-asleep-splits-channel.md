# Attaching a fleet split a channel

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Ann attached while asleep, or while Bob restarted, in a channel with no introducer. From then on she only visited. Both sides confirmed and synced, and neither got the other's messages (real, 3 of 3 and 4 of 4 runs).
- **Cause.** Only neighbours are told of a fleet, and a visitor has none.
- **Fix.** A member on the roll that is not known to have the list is a [need](../needs-of-a-visitor.md), of every member that has it. In a channel too large for a roll, the need ends once any other phone has the list.
- **Tests.** `TestAClientTellsAnAbsentMemberOfTheFleet` and `TestAVanishedMemberCostsEverFewerLinks` fail without the fix. `keepers/attach_while_asleep_keeps_channel_whole` passes (real).
- **Cost.** Each member links about once more after a fleet comes, and after the upgrade. One that vanished before that costs each of the others about 31 linked wakes of 144 on the first day, and 6 on the second (simulated).
