# A backup that was restored twice leaves a member that never answers

- **Found by** a model acting as tester, in the check after the fixes.
- **How it showed.** With every real member online, sends got 429 for good, in 4 of 4 runs (real, at 70675e5).
- **Cause.** Since [a restore takes its own member ID at once](backup-shares-member-id.md), the first machine's ID stayed on every roll, and the second replaced only the ID that the backup had.
  Taking any member with the own key for the folder itself was tried for a related wait, and let a retry post twice.
- **Tried, and undone.** The restores of one backup shared an [origin](../ids-and-origins.md), and each replaced the earlier ones. [That replaced a second device too](restore-replaces-second-device.md), and a retry posted twice. A wrong answer is worse than a wait.
- **Tried again.** A prototype replaced every absent name with the member's key. The case passed, and a retry posted twice in `devices/restore_waits_for_live_clone` and `devices/restore_waits_for_second_device` (real).
- **Why it stayed.** The first copy may be dead. Or it may have run beside the original while the others were off, and hold its last message. Every file and packet in reach is the same in both. The wait ends with `GiveUp`, and there is none if the second restore has the first one's address.
- **Tests.** Case `restores/ends_after_second_restore`, and `TestRestoreReplacesEveryEarlierIDOfItsDevice`.
- **Fix.** Once readers recognised a retry, the prototype posted nothing twice, and the app now says what is a second device. So a restore [replaces every absent name of its device](../ids-and-origins.md#devices-took-the-place-of-origins).
- **Also fixed.** Replaced names no longer make a crowd: `TestManyRestoresMakeNoCrowd`.
