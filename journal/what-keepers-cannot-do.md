# What keepers cannot do

Each of these was listed as a loss, a hang or a hole. All verdicts are by argument, unless a test is named.

## An old invite or pass leads nowhere

| What is left of the keepers that it names | Verdict |
| --- | --- |
| One runs, with no seat for the channel | [Fixed](bugs/invite-dies-when-seats-move.md) for invites. Passes worked already. |
| Another keeper runs at such an address | A pass works. An invite works if that keeper has the channel. Otherwise the two share no key, and a keeper answers no stranger. A fleet's key in the invite would do, but bd7c819 refuses an invite with a further field. |
| Nothing runs at any of its addresses, and it names no introducer or running member | No fix is possible. The text is all that the newcomer knows, and there is no directory of fleets. The call fails at its deadline. |

## Two keepers are up and keep nothing

A and B stop within 6 s of each other. B returns, and waits for A although C runs. Take two pasts. In one, nothing happened before they stopped. In the other,
A and B kept a message that had yet to reach C, and B's volume was then rolled back. B and C have the same disks and memories in both, so they act alike.
If they go on, a `Sync` in the second past succeeds without a kept message, after only one lost folder. So they must wait, until A returns or the operator runs `accept-loss`.

Only the 6 s could shrink, and a shorter fence would cost a comparison at every hiccup. Under load the window used to stay open for good, which is [fixed](bugs/busy-shard-never-covers.md).

## A changed client names a false owner

A keeper gets the link secret, which is two hashes away from the owner's key and a salt. The value between them is the key to the text, so the keeper cannot be shown it.
The liar is a member with a valid pass, and can sign a whole tree of records as its own owner. So whatever a moderator can send, the liar can send the like.

| Option | Why not |
| --- | --- |
| A later ticket replaces a channel that has no Grant or message yet | The liar signs itself both. |
| A later ticket always replaces | The liar then takes a running channel's keepers, and deletes its bans. |
| A secret that commits to the owner in the open | It needs a new trait, whose invites bd7c819 refuses. It helps no channel that exists. |
| A proof in zero knowledge | Cryptography of our own |
| Keep a copy of the channel for each owner that is claimed | It would work for visits. But links, polls and folders go by the channel's ID alone, so it is a new format. |

So no fix is possible within format 5. The attach fails and says so, and that fleet gets no Grant and no message. `TestKeepersThatWereToldAnotherOwnerGetNoRole` marks the rest as expected to fail.

A second look found no attempt worth building, for this reason. Take a channel that Ann owns and Eve lies about, and one that Eve owns and Ann lies about. Both members know all that an invite holds, and each can sign for itself.
So a keeper can be sent the same calls in both, with only the link secret differing. That is a hash of the text's key, which is a hash of the owner and the salt. Without the salt it looks random, whoever the owner is, and with the salt a keeper can read the channel.
Any rule that keeps one copy therefore picks the liar in one of the two, unless it checks a proof in zero knowledge. Released phones compute both hashes themselves, so no channel that they can join escapes that.
The first option above would make the test pass, since its liar signs nothing. That would hide the bug, and not fix it.

## A loss is reported only by the damaged keeper

Two keepers have kept a message. One is then rolled back, and the other's copy is damaged. The three disks are now just as if the damaged keeper alone had ever had that message, and then [its siblings must go on](bugs/keeper-mends-for-ever.md).
So they cannot call it a loss without calling every such record one. The damaged keeper does report it, in `skein fleet status`. `TestTheSiblingsReportAKeptMessageThatARollbackAndDamageHaveTaken` marks the rest as expected to fail.

## A keeper never deletes a channel that all have left

It is so, and it loses nothing. To a keeper, a channel that all have left looks like one whose last member has an invite and has yet to use it, or sleeps.
A keeper may also be the leavers' heir, and so hold the last copy of kept messages. Deleting them on a guess would be the bug.
Retention frees the bytes, and a pass with more `--channels` the count. A command that deletes an account's channels would be a new feature.
