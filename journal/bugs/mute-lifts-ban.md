# A waking moderator's mute lifted a ban

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The banned key became a reader, and got new messages (real).
- **Cause.** After the Sync, the same request drafted a Grant.
- **Fix.** A call that starts as a lowering never raises. Nor does its repeat within a minute, unless the node has restarted.
- **Tests.** `TestACallHasItsEffectAndHarmsNobodyElse`, `TestTheRepeatOfAMuteLiftsNoBan`; case `waking_mute_lifts_ban`.
- **Cost.** None.
