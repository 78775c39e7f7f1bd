# A restored member waited for a banned one

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A spammer went offline, and was then banned. A restored member still refused sends after 100 s (real).
- **Cause.** Only a linked member was taken off the roll at its ban. A name on the roll does not show its key.
- **Fix.** In an owned channel the roll notes each neighbour's key. A recovery does not wait for an absent member while records that are up to date ban that key.
- **A fault of the first fix,** found by a model acting as tester. It counted such a member as having left, and nothing undid that when the ban was lifted. Leavers then deleted every copy of a message that it lacked. `TestAMemberThatIsBannedWhileAwayStaysOnTheMemberList`, `leaving/waits_for_unbanned_member` and `restores/waits_for_unbanned_holder` show it.
- **Tests.** `TestARecoveryDoesNotWaitForAMemberThatWasBannedWhileAway` fails without the fix. `restores/does_not_wait_for_banned_member` passes (real).
- **Cost.** Up to 6 KB more in an owned channel's settings. A banned member that nobody has linked to since the upgrade is still waited for.
