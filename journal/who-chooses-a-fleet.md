# Who chooses a fleet

Five cases on real nodes showed that an owned channel's fleet was whatever key had some role, and that anybody could hand keepers a pass.
The fix had to use the records that bd7c819 parses, and leave its channels their fleets.

## Telling a fleet's Grant from a member's

| Option | Result |
| --- | --- |
| A new kind of record, or a new field | Not built. bd7c819 refuses both, so its members and keepers would differ from ours for good. |
| Any moderator's Grant, and never a Join | Not built. A member gets a Grant whenever a ban or mute of it ends. |
| A fixed ID in the Grant's list | Taken. That list names the Lowers that a Grant lifts, so an ID that is no record's means nothing to older nodes. |
| Only that, with a migration in which moderators sign it | Not built. A channel whose moderators stay away would lose its keepers. |

bd7c819's own Grant can be recognised too. It makes a member a reader only together with a Lower or after one, and a fleet with neither.
So keys rank as *marked*, *presumed*, *granted* or nothing, and a fleet counts if no other key ranks higher. The lower key still breaks a tie, as older nodes expect.

A merely granted key counts only at a member that has stored its list, or whose invite names its keepers. That is for a moderator who made the fleet a member by hand before attaching it.
Its price: in a channel with no fleet, a member with a Grant and a changed client can give a fleet to those whom it invites.
bd7c819 also left a presumed Grant behind after a refused attach. Attaching the real fleet once more marks that, and rules the others out.

## When to sign

Signing first left a role behind after every refusal. Sending a signed Grant and storing it only on success would leave it with a keeper whenever the call timed out, and keepers spread records.
So the ticket goes first, then the Grant is signed, and then the ticket goes again with it.

## A newcomer

Refusing whenever the invite names other keepers would be wrong once the operator has replaced all three. Waiting for the join to end would hang where nobody else is online.
A look at the pass's fleet settles it in a round trip, and tells that fleet no secret.

## What the seeds had missed

We expected `--owned --keepers` to exercise all this. It had never attached a fleet: every simulated app is a writer, and the refusal was only counted.
`--attached` has one app appoint itself first. It is a flag of its own, so that known seeds replay as they did. Its seed 402 found a spin in our first fix.
