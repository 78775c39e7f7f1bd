# A waking moderator's mute lifted a ban

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The banned key became a reader, and got new messages (real).
- **Cause.** After the Sync, the same request drafted a Grant.
- **Fix.** A call that starts as a lowering never raises. Nor does its repeat within an hour. The first fix remembered that in memory, and a second tester broke it with a restart (`moderation/repeated_mute_keeps_ban_after_restart`). It is now stored before the call goes on.
- **Tests.** `TestACallHasItsEffectAndHarmsNobodyElse`, `TestTheRepeatOfAMuteLiftsNoBan`; case `moderation/mute_on_waking_keeps_ban`.
- **Cost.** A mute or demotion writes and removes a small file.
