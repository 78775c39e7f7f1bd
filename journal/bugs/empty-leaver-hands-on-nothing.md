# A leaver whose history had expired told nobody, and took its roll with it

- **Found by** a model acting as tester, at 6324086.
- **How it showed.** A host with an age limit and no introducer left while the two phones that knew only it slept. They never linked, and a saved message never arrived, in 3 of 3 runs (real).
  And a member that left while paused stayed on every roll, so a later restore refused sends until `GiveUp`.
- **Cause.** A leaver that held no message was released once no *linked* neighbour lacked its roll, and so at once if it had no link. But the roll, its addresses and its own word that it has left are data too.
- **Fix.** It is released only once a member that stays has answered a bequest, which shows the present roll to be on its disk, or if nobody on the roll stays.
- **Tests.** `TestLeaverWhoseHistoryHasExpiredStillHandsOnItsMemberList` fails without the fix. `leaving/empty_leaver_keeps_channel_connected` and `restores/does_not_wait_for_empty_leaver` pass (real).
- **Cost.** A member with an empty log that leaves offline stays in `Leaving` until it reaches another, like any other leaver. One whose roll is a crowd has no names to hand on, and still goes at once.
