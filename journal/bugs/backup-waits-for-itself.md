# A restored node waited for its own later self, until `GiveUp`

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** Every send was refused, with all members online, after a restore at a new address.
- **Cause.** The folder had taken a new member ID since the backup, which a neighbour's roll listed as staying.
- **Tried, and undone.** A member with the node's own key that the backup did not know was not waited for. Another model acting as tester showed that a second device looks the same, and a retry then posted twice.
  A wrong answer is worse than a wait. `TestBackupWaitsForALaterDeviceWithItsKeyThatANeighbourNames` and the case `devices/restore_waits_for_second_device` guard against it.
- **Fix.** Names on the roll have an [origin](../ids-and-origins.md), which tells the two apart. A restored folder replaces those of the folder that it is a copy of.
- **Tests.** `TestRestoreReplacesEveryEarlierIDOfItsDevice` and `TestOriginOfAMemberOutlastsThoseThatMetIt` fail without it. Case `restores/does_not_wait_for_itself`. Its kind `twice` [stays open](restored-twice-leaves-ghost.md).
- **Cost,** by the code and not measured. An origin in each greeting, and beside names on the roll.
