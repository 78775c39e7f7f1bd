# A server that had met members in its cut vouched on its return

- **Found by** a model acting as tester (`sync/has_all_from_members_met_during_partition`).
- **How it showed** (real). An office's server lost its uplink, and two members synced with it before they wrote at home. Once back, it vouched without their message.
- **Cause.** It becomes a witness 40 s after any member's answer, as it must if its introducer is dead. The introducer's return did not undo that.
- **Fix.** That return starts the 40 s again. Until then the server asks its introducers at each first link, and vouches only after 2 s.
- **Test.** `TestAServerThatMetMembersInItsCutVouchesForNobodyOnItsReturn`, seen to fail before.
- **Cost.** While all introducers are dead, the first phone to wake beside a server waits about 2 s.
