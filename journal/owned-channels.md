# How can a community be run with no consensus?

## The problem

Twice, a model that tried Skein as a new user would stopped at the same place. A spammer with a leaked invite cost each member 1.4 GB an
hour and could not be removed, and an illegal post could not be taken off the disks. An app can build neither for itself, since the node relays and stores all.

[docs/owned.md](../docs/owned.md) has the result. [Changes](changes-of-verdict.md) and [the exchange](spreading-records.md) have entries of their own.

## Naming what a ban leaves standing

| Option | Cost | Why not |
| --- | --- | --- |
| A height or a sequence number | Constant | The banned key can write under it |
| The signer's heads | Constant | A member that trims, or joined from now, cannot tell what they cover |
| A hash chain for each author | 9% a message | The same, and forks |
| **A list of posts** | 20 bytes a kept post | Chosen: it is exact everywhere |

These costs are worked out, not measured. The list's price is that its signer must know the posts, hence `ErrPartial`.

A model of the rules came first. Its first draft failed 34 of 6,000 drawn histories, since ranks were compared as they are now: one moderator's record
against another did nothing until a demotion woke it. So a record must name the demotion. The final model passed 30,000.

## What building it changed

- **A record does not name its signer.** It names the grant that it acts under, whose subject is the signer. That saves 32 bytes, and one check that could be forgotten.
- **The same ban twice is the same record.** The model numbered its records. Real ones are hashes with deterministic signatures, so ban, lift, ban made a record that was already lifted. A Lower now lists the key's grants.
  For the same reason two nodes can sign one grant, which left a message parked for good at the second (owned seed 874).
- **Revoking could ban.** A rogue moderator can call a member's key an invite, and whoever then revokes it voids that member's posts. The drawn histories found this once honest acts went through the real drafting code. `Revoke` refuses such a key.
- **A moderator may redact its own posts.** Strict ranks forbade that, and it was the first thing that the testing model tried. It also found that `GET /invite` went on handing out a revoked invite.
- **A reader's void messages are still taken.** Turning them away looked free. But an honest member that has just been muted has them among its heads, so its neighbours' `Sync` would wait for ever. Only a key with no role is cut off.
- **Cutting off is more than closing a link.** What the banned key had named in a `Sync`, and its parked spam whose ancestors only it holds, would both have ended as "missing". The first is forgotten, and the second counts as no news.
- **The crew is known by address.** A test with a node that ignores its ban caught it with a later message. It had been a standby, as far as we can tell, and hand-overs go by letter. A carrier now drops a banned standby at once, and authors avoid the addresses that they know. Others may hand it messages until the new roster arrives.
- **The link stays open.** A member that is sent away dials again, and each handshake costs signatures. The mesh only stops counting on it, so the end of a ban also arrives at once.
- **Erased is not omitted.** To a reader, a message that an abridged bundle omits is a cite. An erased one must be delivered. The mark is in the payload's length, which lies next to the text in both solo and packed form, so one splice serves both. A flag in the message's header would have needed a second.
- **An erased message has another length and no payload to hash.** Mending wrote a whole copy over its shorter record, which cut the log, and a retry of a redacted post got `ErrKeyReused`. The drawn seeds found both. The first was at first taken for a fault in the handling of failed reads.
- **Keepers needed 25 lines.** The fleet's key is a reader, and each keeper on its list stands for it. Records do not travel in visits, so a waking phone also joins the mesh. That makes its wake as dear as with no keepers, and is the next thing to improve.

## What the drawn seeds found besides

- **A pass can be lost everywhere** while its message is parked everywhere, if the author's disk is wiped. Members then handed each other their parked copies for ever, and none found the message missing (owned seed 52633). A member that has asked 14 times in vain now drops such messages, and refuses them until the pass comes.
- **A search could stop for good.** It plans no review while there is no neighbour, and a link that replaced another in the same instant did not restart it. Admission puts a tick between the two (53691).
- **A redaction stopped at a rotten record's head,** in 5 of 10,000 seeds. It now mends that.

## Two seeds in which the simulator was wrong

- **64975,** at 6718235, reports 16 lost and 22 reordered at one member that joins from now. It chose floor 7, and was rolled back to a disk that had that floor, though not yet the start in its settings.
  The node was right. The simulator works out what a member may go without at the end of its window, and a rollback inside that window broke this in two ways.
  With a backup from just after the finding (drawn seed 86000649), the waiver was dropped, and never made again. With one from just before (64975), the old life's errand
  erased the new life's list of neighbours. The first guess, that a waiver should outlive any rollback, was wrong, and would have loosened the judge. Now a finding travels with the app's
  progress, so exactly those lives have it that continue from its moment. `TestRollbackAsAMemberFindsItsStart` failed in five of its eight runs before that.
  That test later showed a third way: the life that the rollback ended had read on, and never got its waiver.
- **53407,** at the same commit, reported one message never confirmed, though the outbox was empty. Its receipts came at 17.16 s, while its app was out of the channel, and the power failed before the news.
  A retention of 1 s then trimmed it, so its state was unknown. The simulator took that for a confirmation, to be checked against the other disks, only if the app had read the entry. Now it is enough that the log had it.

## What was dropped

- Void records are never deleted. They are also never taken unless a message needs them, so only those stay that once stood, within a signer's quota.
- A text that only a void Redact names is not searched for through the channel. The member refuses it for 5 s. A former moderator can so strip a message for a neighbour that gets it from nobody else in that time.
  Never taking it from the Redact's signer was tried. A second key gets around that, and an honest moderator that had erased its own unsent post, and was then demoted, could never get its later ones out (owned seed 40435).
- A roll learns that a member is banned only by meeting it, or from a neighbour that has, since rolls hold no keys.
