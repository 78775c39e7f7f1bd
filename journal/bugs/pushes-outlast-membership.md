# Pushes went on after a discard, a leave or a pause

- **Found by** a model acting as tester, at bd7c819 (`cases/subscriptions/end_with_membership.py`, `cases/subscriptions/leave_after_rejoin_ends_pushes.py`, `cases/subscriptions/leave_while_banned_ends_pushes.py`, `cases/subscriptions/paused_channel_is_not_pushed.py`).
- **How it showed** (real). It took a `Discard`, a `Pause`, or a `Leave` while banned, asleep, out of reach or restored. Ending a subscription also failed if the fleet had no gateway.
- **Cause.** The end of a subscription lived in the channel's settings, and needed a role. `Pause` told nobody.
- **Fix.** The node owes the end in a file of its own, which is written before the channel is deleted. Its call needs no secret or role. A pause mutes the row. [push-devices.md](../push-devices.md) has the rule.
- **Test.** `TestPushesEndWithTheMembershipOrAPause`, `TestABannedMemberCanEndItsPushes` and `TestEndingASubscriptionNeedsNoGateway`, seen to fail.
- **Two gaps** that a model then found: a backup lacked that file, and keepers that ran without their gateway took no end. They now keep a table that they have. `TestABackupHasTheFarewells` and `TestKeepersWithNoGatewayStillTakeAnEndOrAResume`, seen to fail.
- **Cost.** `Pause`, `Resume`, `Leave` and `Discard` may take 2 s more. The folder names a left channel until the keepers have answered. Keepers of bd7c819 know no pause, and no end after a discard. A channel that was set aside tells them at the next start.
