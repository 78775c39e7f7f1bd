# A wait still said "not admitted" after a ban was lifted

**Found by** a tester, which was a model, on real nodes.

**How it showed.** At 35% loss, in 7 of 175 lifted bans, `WaitKept` failed for up to 0.23 s although the member's status said `writer`.

**The cause.** [The earlier fix](a-lifted-ban-still-refuses.md) forgot refusals when the records changed, but not if a keeper had brought the record, not for the filling of holes, and not for an answer that was still on its way.

**The fix.** The client notes under which records it holds refusals, and drops them all when those change. A refusal of a question that was asked under other records only makes it ask again.
The case then still failed once in 190 lifted bans, for 0.01 s. A member can have the lifting before two keepers do, so even a fresh refusal may be about the old ban. A member whose ban was lifted therefore tells its app of a ban only once it has the record.

**The test.** `TestARefusalThatALiftedBanHasOvertakenIsNotReported`, `TestAWriterIsNotCalledBannedByKeepersThatLackTheLifting`, and `cases/moderation/lifted_ban_is_not_reported.py`.

**The cost.** A banned member may hear of that one round trip later, and of a second ban only once it has linked to a keeper or a member.
