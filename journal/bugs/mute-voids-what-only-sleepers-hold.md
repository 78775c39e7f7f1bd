# A mute voids a confirmed post that only sleepers hold (fixed after an outage of the keepers, open otherwise)

- **Found by** a model acting as tester. Its case had since been rewritten to assert the fault, which another tester noticed at 0fe3b940.
- **How it shows** (real). A post is confirmed by three members while the keepers are down, and all four sleep. The keepers return, and a moderator mutes the author. The call succeeds, and the post is void everywhere.
- **Cause.** A mute spares only the posts that it lists, and nobody in the moderator's reach knows of this one.
- **Fix.** A keeper knows whether it has started while no sibling was ready, and notes which keys have called in an owned channel. The moderator asks all three before it syncs. If there was such an outage and the key has called none of them since,
  a mute or ban fails as `partial`. `Keep` overrides that, and `RedactAll` does not ask.
- **Wrong guesses.** An author whose only call was a deposit went unnoted, since deposits have a path of their own. Often only the last keeper to start finds both siblings not ready, so we let one such sibling do.
  A tester then had mutes refused for good after two keepers had restarted together beside a sound third (`moderation/mute_works_after_two_keepers_restart`). It takes both siblings again, so the protection may rest on one keeper.
  Another tester found that a keeper forgot the outage when its siblings fenced it, which `TestAKeeperThatIsFencedRemembersAnOutage` now covers. If that keeper dies, the post is void: `moderation/mute_after_outage_spares_post_after_a_keeper_dies` fails in most runs.
- **Cost.** Three small calls for each mute, and a set of keys for each owned channel at its keepers. After an outage of the whole fleet, a member that never wakes again can be muted only with `Keep`, until the keepers that found the outage have restarted.
  That restart also ends the protection. Keepers of an earlier release give none.
- **Tests.** `TestAMuteAfterAnOutageWaitsForItsTargetToCallTheKeepers`, `TestOnlyAnOutageOfAllKeepersLeavesASleeperUnheard`, and the case `moderation/mute_spares_confirmed_post_after_keeper_outage`.
  `moderation/mute_after_keeper_outage_has_one_verdict` now overrides the refusal, and checks as before that all members agree, and that `Keep` restores the post.
- **Still open.** If the keepers were up, and only cut off from the author and the holders, they have seen nothing. `moderation/mute_spares_confirmed_post_that_no_keeper_got` is expected to fail. The same goes for keepers that were all frozen.
  And any call under the author's key ends the refusal, though it may be from another device, or from a wake of under half a second that hands nothing in (`moderation/mute_after_outage_spares_post_of_a_brief_caller`, expected to fail).
  A fix would note a device only once the keeper has its heads. It was not tried, since a mistake there refuses bans in plain operation.

## No fix covers it, short of refusing to mute an absent member

Three things are asked of a mute:

1. It can succeed while its target and other members are out of reach. Nine phones in ten are asleep, and a spammer could otherwise stop its own ban by going offline.
2. A post that is written after it has returned is void everywhere in the end, even if the author and those who confirm the post have yet to hear of it.
3. A post that was confirmed before the call stands.

Take a channel that is split in two: Ann and the keepers on one side, and Bob with three members on the other. Ann mutes Bob, which succeeds by 1. Bob posts, and the three confirm that. Then the split heals.
In one run the post comes first, and in another the mute does. No packet crosses the split, so every node sees the same inputs in both runs, and they differ only in wall clocks, which the author can set.
So all reach the same verdict in both, while 2 and 3 demand different ones. One of the three has to go, and Skein gives up 3 and lets `Keep` undo the damage.

The fix gives up 1 where the keepers know of a split, which is their own outage. These would go further, and were not built:

| Design | Why not |
| --- | --- |
| Holders sign when they got the post, and it stands if three did so before the mute | The two runs above differ only in clocks, so this has to trust the holders' clocks. It needs a new kind of record, which released nodes refuse, so they would hide a post that others show. |
| The moderator's node keeps such a post later, on the holders' word | The owner's key is on no node, so its mutes could not be amended. And the released manual says that unseen posts are void whenever they were written, on which a moderator relies for abuse. |
| The call fails if an introducer has a [notice](../../docs/protocol.md#sync) of a confirmed post that the node lacks | It needs an introducer in reach of both sides. A notice is sealed and not signed, so any banned member could block the muting of any key. |
