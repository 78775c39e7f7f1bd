# A restored member waited for a banned one

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A spammer went offline, and was then banned. A restored member still refused sends after 100 s (real).
- **Cause.** Only a linked member was taken off the roll at its ban. A name on the roll does not show its key.
- **Fix.** In an owned channel the roll notes each neighbour's key. An absent member counts as having left once records that are up to date ban that key. Leavers stop waiting for it too.
- **Tests.** `TestARecoveryDoesNotWaitForAMemberThatWasBannedWhileAway` fails without the fix. `restore_waits_for_banned` passes (real).
- **Cost.** Up to 6 KB more in an owned channel's settings. A banned member that nobody has linked to since the upgrade is still waited for.
