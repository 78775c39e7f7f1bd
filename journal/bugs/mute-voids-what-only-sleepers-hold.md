# A mute voids a confirmed post that only sleepers hold (open)

- **Found by** a model acting as tester. Its case had since been rewritten to assert the fault, which another tester noticed at 0fe3b940.
- **How it shows** (real). A post is confirmed by three members while the keepers are down, and all four sleep. The keepers return, and a moderator mutes the author. The call succeeds, and the post is void everywhere.
- **Cause.** A mute spares only the posts that it lists, and nobody in the moderator's reach knows of this one.
- **Not built: the moderator's node keeps such a post later, when members bring it.** The owner's key is on no node, so a mute by the owner could not be amended. Nor can a node tell this post from spam that a member logged while the mute was spreading.
- **Not built, for lack of time: the call fails as `partial`** if the muted key has not called the keepers since their last outage. That waits for one key and not for every sleeper, and `Keep` already overrides it. It takes a new call to the keepers.
- **Tests.** `moderation/mute_spares_confirmed_post_after_keeper_outage` is expected to fail. `moderation/mute_after_keeper_outage_has_one_verdict` checks that all members agree, and that `Keep` restores the post.
