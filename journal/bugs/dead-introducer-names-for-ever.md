# A dead introducer's last roster held every `Sync` up

- **Found by** a model that tested [the headcount](../who-else-is-there.md), which had caused it (`leaving/ends_beside_dead_introducer`).
- **How it showed** (real). A newcomer left unmet, after one of two introducers had died. Each `Sync` of 5 s then failed.
- **Cause.** Only an introducer's next roster replaced its last.
- **Fix.** A headcount drops the rosters of those that have not answered it. And a `Sync` no longer waits for a member that was only heard of, once no introducer names it.
- **Test.** `TestADeadIntroducersLastRosterHoldsNoSyncUp`, and the case.
- **Cost.** None. A last leaver may still wait for such a member, until `Discard`.
