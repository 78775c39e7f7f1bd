# A follower that had once been summoned stayed in the mesh for good

- **Found by** a model acting as tester, with 130 real phones and seven keepers.
- **How it showed** (real). Only 4 to 16 phones followed their keepers, and the rest kept their links. No message was affected.
- **Cause.** A summons lasted until the next sleep, and a member with any open need does not ask for room.
- **Fix.** In a large channel a summons lapses after 10 s in the mesh. If the member is still needed, its next look summons it again.
- **Test.** `TestAFollowerThatANewcomerHasDialledGoesBackToTheFeed`, seen to fail before.
- **What is left.** In a channel with no introducer, [members keep summoning each other](../check-of-mirrors.md#a-crowd-with-no-introducer).
