# A moderator cannot lift its own ban of a key that the owner once muted (a limit)

- **Found by** a model acting as tester, at bd7c819.
- **How it shows.** The owner mutes Bob and unmutes him. A moderator later bans him, and gets 403 when it gives the role back (real). The owner can give it back.
- **Cause.** Only the owner's Grant lifts the owner's Lower, and only a Grant that names the moderator's Lower lifts that. So Bob needs an owner's Grant that is newer than the ban.

No record that a moderator can sign does that. Nor can the owner's lift clear the way: an owner's Lower never becomes void, and an Invite has no list. These ways out were worked through, and none was built:

| Way | Why not |
| --- | --- |
| A moderator's Grant names the owner's Grant, and lifts what that lifts | Members of bd7c819 would call Bob's new posts void, while others show them. |
| The owner's mutes are signed with a moderator's rank | A moderator of bd7c819, or a modified one, could lift them. |
| The owner signs spare Grants beforehand, which name bans that moderators may yet sign | It covers a fixed number of bans, by the moderators of that day. Each ban would need a record with no list, which voids all of Bob's posts wherever it arrives first. And Bob could publish a spare himself. |

No other way exists while members of bd7c819 reach the same verdicts. By their code:

1. A mute that no moderator can lift must hold a Lower that the owner has signed, since only rank limits a Grant. Such a record stands for good.
2. From then on Bob can write only under an owner's Grant that names it. An Invite has no list, and a moderator's Grant lacks the rank.
3. A moderator's ban is a Lower that binds each Grant which does not name it. Only the owner can make it void, by a demotion.
4. So the ban ends only by a record that the owner signs later, or has signed beforehand for that very ban.

One of three must therefore go: the same verdicts as bd7c819, an owner's mute that binds moderators, or this case.

The first way in the table is right for a format that may split a channel. Until then a clear refusal is better than members that disagree.

**Decided.** This is a limit. The refusal now says to ask the owner. `TestOnlyTheOwnerCanLiftABanOfAKeyThatItOnceMuted` and the case `moderation/moderator_cannot_lift_owners_ban`
check that refusal, that the key stays banned at every node, and that the owner's call lifts the ban.
