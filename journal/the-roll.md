# A roll of members, and an heir for a leaver's log

## The problem

Leaving had been patched three times, and testers (models) found seven more ways to delete the last copy of a confirmed message. All had one of two causes.
A leaver judged who else was there by the mesh's list of addresses to dial, and it took a receipt for its heads as proof that another had its log.

## The design

**Who is there** is a list of its own, stored in the settings. A member enters at its first link, relayed or not. Only its own word that it is leaving takes it off, and
that word travels only with a whole roll, so a name is replaced by the names that it knew. A lost frame or a crash can only lengthen a wait.

A member may call its departure off, and stale news of it may still be about. So each name has a turn that only its owner raises, and the later turn wins.
A member whose address or folder now answers under another ID is *replaced*. The quorum and `Sync` do not wait for it. A leaver does, since a restored copy cannot know that its original is gone.

**Who has the log** is asked in frames of their own. The heir answers once the roll and the bundles are on its disk, and says from which height its log is whole.
Under that height the leaver asks about each bundle, 32 at a time. So the proof is exact.

## What lost

| Option | Why not |
| --- | --- |
| Compare the two members' heights from which nothing was given up | A leaver that gave up one recent ID would take any newcomer from now for its equal |
| Demand that the heir is whole from the leaver's lowest bundle | After one lost message that all gave up, nobody could ever leave a large channel |
| Pins in the outbox, as before | An unanswered pin hid later messages, a cut log dropped the pins, and a head that was an own message got none |
| Three receipts from members with less history | That is no copy at all |
| A timer | Time proves nothing |
| Exchange rolls on every new link | It would add a frame to each wake. They are exchanged with leavers, in a recovery, and at most once an hour otherwise. |

## What it costs

- Three frames, and a field in the settings. Each new name is a write of the settings, up to 48 times in a folder's life.
- A leaver stays in `Leaving` until `Discard` if no staying member holds all that it does, and a member has vanished or been replaced, or the channel has had 48 members or more.
- It asks about each bundle under the heir's floor, at 32 a round trip. The first refusal ends that.
- A member that is killed within a commit of a first link [forgets that name](bugs/first-link-forgotten.md). A folder of an earlier format knows only its stored neighbours, so not a relayed member that stays away.

## Tests

`lab/sim/heir_test.go`. Drawn seeds now have all members leave while one sleeps. With a leaver that deletes after 2 s planted, 9 of the first 300 seeds fail, and none without (simulated).
At first the plant failed only one: faults end with the sending period, and a leaver with unconfirmed messages keeps everything anyway. The exodus now comes after that period.
