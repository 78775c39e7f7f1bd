# A backup from before the join leaves a member that never answers

- **Found by** a model acting as tester, on real nodes. 366cc61 has it too.
- **How it shows.** The backup is restored at a new address, and joins again. Every later restore of any member refuses sends until `GiveUp`, with all devices online. In a channel of two or three, a confirmation can take 10 s.
- **Cause.** The backup has no [origin](../ids-and-origins.md) for that channel, so it joins as a new device. Its dead original stays on every roll.
- **Why it stayed.** The origin of a first join could be made from the folder's line, which all its copies share. But a second device that was set up from a copy, and then joined by itself, would have that origin too. A restore would replace it, and [a retry would post twice](restore-replaces-second-device.md). The backup knows neither join, so it cannot tell which was its original's.
- **Tried.** A prototype had the restored folder replace the absent names with its key as it joined. The case passed (real). But the laptop of a phone that is set up that way is then replaced too, and if it comes back unseen, another member's retry posts twice:
  `TestBackupWaitsForTheOriginalOfADeviceThatJoinedByItself` failed (simulated). An exact name for the original would fail in the same way, since the laptop is the original. A wrong answer is worse than a wait.
- **Fix.** A second device now takes `NewDevice`, so a member [replaces a name of its own device when it first hears of it](../ids-and-origins.md#devices-took-the-place-of-origins).
- **Tests.** `TestCopyFromBeforeAJoinReplacesItsEarlierSelf` fails without that. Case `restores/ends_for_backup_from_before_join`. A backup from after the join has no such trouble.
