# A member that left and came back did not find its keepers

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** All three had been replaced since its invite was made, and there was no introducer. It refused sends for the whole 70 s (real, 3 of 3 runs).
- **Cause.** The fleet's list was deleted with the membership.
- **Fix.** The record of a channel that was left has its keepers' addresses, which the next join dials.
- **Tests.** `TestALeaverFindsTheKeepersAgainByAnInviteThatNamesNone` fails without the fix. `restores/leaver_finds_present_keepers` passes (real).
- **Cost.** That record now shows which fleet kept the channel.
