# A mute voids a confirmed post that only sleepers hold (open)

- **Found by** a model acting as tester. Its case had since been rewritten to assert the fault, which another tester noticed at 0fe3b940.
- **How it shows** (real). A post is confirmed by three members while the keepers are down, and all four sleep. The keepers return, and a moderator mutes the author. The call succeeds, and the post is void everywhere.
- **Cause.** A mute spares only the posts that it lists, and nobody in the moderator's reach knows of this one.
- **Not built: the moderator's node keeps such a post later, when members bring it.** The owner's key is on no node, so a mute by the owner could not be amended. Nor can a node tell this post from spam that a member logged while the mute was spreading.
- **Not built, for lack of time: the call fails as `partial`** if the muted key has not called the keepers since their last outage. That waits for one key and not for every sleeper, and `Keep` already overrides it. It takes a new call to the keepers.
- **Tests.** `moderation/mute_spares_confirmed_post_after_keeper_outage` is expected to fail. `moderation/mute_after_keeper_outage_has_one_verdict` checks that all members agree, and that `Keep` restores the post.

## No fix covers it, short of refusing to mute an absent member

Three things are asked of a mute:

1. It can succeed while its target and other members are out of reach. Nine phones in ten are asleep, and a spammer could otherwise stop its own ban by going offline.
2. A post that is written after it has returned is void everywhere in the end, even if the author and those who confirm the post have yet to hear of it.
3. A post that was confirmed before the call stands.

Take a channel that is split in two: Ann and the keepers on one side, and Bob with three members on the other. Ann mutes Bob, which succeeds by 1. Bob posts, and the three confirm that. Then the split heals.
In one run the post comes first, and in another the mute does. No packet crosses the split, so every node sees the same inputs in both runs, and they differ only in wall clocks, which the author can set.
So all reach the same verdict in both, while 2 and 3 demand different ones. One of the three has to go, and Skein gives up 3 and lets `Keep` undo the damage.

The keepers' outage is therefore not the cause. We ran the case with the keepers up throughout, and only cut off from Bob and the holders. The mute succeeded in 3.1 s, and the post was void at all four (real, one run).

Two designs would refuse the call in some of those runs. Both were worked through against the code, and neither was built.

| The call fails as `partial` if | What it covers | Why not |
| --- | --- | --- |
| The target has not called the keepers since their last outage | This case, but not the run above, nor a failed uplink of the keepers' data centre, which they cannot see | After any restart of a whole fleet, no sleeper or former member could be banned without `Keep`, which also skips the sync. Programs that ban today would start to fail. Looks are answered outside the engine's lock, so noting the callers would also put every wake of an owned channel on the slow path just after an outage. |
| An introducer has a [notice](../../docs/protocol.md#sync) of a confirmed post of the target's that the node lacks | Any cause, but only with an introducer in reach of both sides, and only for the last eight authors. This case has none. | A notice is sealed and not signed, and a signature does not fit into its 96 bytes. Any banned member could then block the muting of any key, in the kept channels that are now the remedy for false notices. |
