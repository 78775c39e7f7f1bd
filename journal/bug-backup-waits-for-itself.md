# A restored node waits for its own later self, until `GiveUp`

This bug is open.

- **Found by** a model acting as tester, on real nodes.
- **How it shows.** Every send is refused, with all members online, after a restore at a new address. Case `restored_waits_for_itself`.
- **Cause.** The folder has taken a new member ID since the backup, which a neighbour's roll lists as staying.
- **Tried, and undone.** A member with the node's own key that the backup did not know was not waited for. Another model acting as tester showed that a second device looks the same, and a retry then posted twice.
  A wrong answer is worse than a wait. `TestBackupWaitsForALaterDeviceWithItsKeyThatANeighbourNames` and the case `restore_skips_second_device` guard against it.
- **Not built.** Names on the roll could carry a hash of the folder's salt, which would tell the two apart.
