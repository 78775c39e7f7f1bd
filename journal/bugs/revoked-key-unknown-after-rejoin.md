# After a rejoin, an app was not told what a revocation had made void

- **Found by** a model, while it fixed [the same for bans](verdict-unknown-after-rejoin.md).
- **How it showed** (in a test of one node). The app has stored Sam's messages. Its node leaves, a revocation shuts Sam out, and the node joins again from now. No `Change` names Sam, and `Judge` says `Unknown`, so the app goes on showing them.
- **Cause.** Sam's Join is void, and a void Join spreads only for the sake of a message that is being delivered.
- **Fix.** A Join's ID does not cover its signatures. So `Judge` works the ID out from the invite and the author, and says `Void` if the revocation does not keep it. The Grant of no role that a revocation gives each excepted key is now a `Change` for that key, in whatever order the records come.
- **The earlier wrong turn, avoided.** A second revocation may keep a Join that the first has left out. When such a Join arrives it is a `Change` too, so the app shows the messages again. A Join that every revocation lists is none, or a newcomer would get a change for every member.
- **Not chosen.** To spread void Joins: anybody with the leaked invite could make any number of them.
- **Tests,** seen to fail before: `TestAStoredMessageOfAKeyThatARevocationHasShutOut`, `TestARevocationIsAChangeForAnExceptedKeyWhoseJoinNeverComes`, `TestAJoinThatOnlyALaterRevocationKeepsIsAChange`.
- **Left.** No record names a key whose Join the moderator had never seen, so no `Change` can, unless the node gets that key's messages again. `Judge` is right about them if the app asks. If a demotion has voided the Invite or Grant itself, and the node does not get the messages again, the verdict stays `Unknown`.
