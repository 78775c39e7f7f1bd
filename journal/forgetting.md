# How can a member forget, and still get everything new exactly once?

The record and the own cut still stand. Giving up was replaced: see [late-delivery](late-delivery.md).

## The problem

The first release had a floor: every ID under one height counted as delivered. But a height says how far an author had come, and
not when it wrote. An author that comes back after a long absence writes low, so members with retention dropped what it wrote,
and it stayed "stranded" in its outbox for ever. The floor also rose during a partition, over messages that the other side held.
The limits page excused both. We knew from cases on real processes, and from drawn seeds once the judge stopped excusing all under a
floor ([judging-short-memories](judging-short-memories.md)).

No scheme is both exact and bounded. All IDs of 300 messages a second are 518 MB a day.

## Options

For 20,000 authors at 300 messages a second. The first and the last were built, and their bytes measured
([forgetting-on-disk](forgetting-on-disk.md)). The others are worked out.

| Way of forgetting | Bytes kept | Bytes at a join | What goes wrong, and what a liar can do |
| --- | --- | --- | --- |
| A floor | 8 | 8 | Drops every message of an author who is behind. A liar's high floor hides the future. |
| All IDs for ever | 518 MB a day, or 736 as we store them | All of them | Exact. A liar adds 28 bytes for each message, without end. |
| A Bloom filter of all IDs, at 1 in 10^6 | 93 MB a day | All of it | Drops one new message in a million, silently. A liar can grind IDs that it holds. |
| A counter for each run of each node | 110 MB a day, with restarts every 5 minutes | All of it | A cloned disk gives two messages one number, and one passes for the other. A liar does that on purpose, and members then differ. |
| The latest IDs only | A chosen bound | None, or that bound | Under the record it is the floor again. |
| Each author's height only | 760 KB | 380 KB | A restored author writes under its own height, and every such message is lost. Each old cite needs a fetch. |
| **The latest IDs, and each chain's height** | 760 KB, and a quarter of the limit | 380 KB, and 512 IDs | A restored or lying author who is also older than the record is skipped, and reported. A liar can fill the 262,144 chains. A first neighbour's lie is capped by the median of three tops. |

The last is two one-sided tests that cover each other. The record is exact and recent. The cut is unbounded in time, and can only say "new".

## Giving up needs a cut too

Skipping one ID is not enough. Its ancestors may turn up later, and would be delivered after their descendants. So the member adopts
a cut from a neighbour that has trimmed the ID, capped at the ID's height. With no such neighbour the ID never spread, and giving it
up would make this member's next message depend on something that nobody can get. That is why a member with retention still says
"missing" there, and why search reports carry a stance.

## Wrong guesses

Most were found by drawn seeds, which failed about 2 times in 100 when they first drew retention, from-now and rollbacks.

| We thought | What happened | Now |
| --- | --- | --- |
| A key's heights only rise | Not across a wipe, or on two devices | A chain is a key and a folder mark |
| A packer's heights only rise | A packer that was restored packed low bundles of new messages, which passed for old | A random series for each run of packing |
| The cut at a join covers only others' history | It covered the newcomer's own first messages, if it had been a member before | Own messages enter the log before the cut is adopted |
| All in a higher bundle is higher than the gap | A message can be far lower than its bundle, and fell under the adopted cut although it was held | Held messages under the gap are unpacked first |
| One neighbour that never had an ID should stop a give-up | Members stayed blocked behind history that everybody had trimmed | Votes, in which only those that would remember count against |
| A cut covers only what precedes the gap | It also covers concurrent messages that its owner had trimmed, and some were still on their way in higher bundles | Neighbours first list what they hold under the cut |
| What nothing cites does not matter | A head that everybody had trimmed was lost in silence | Neighbours' heads under their floors are searched for |
| A receipt needs a look at the message | An author with old unconfirmed messages asked a from-now member about each. That fetched them, and reported hundreds of gaps in history that it was never owed. | A query says if a later message has been answered for |
| An author may trim what its waiting messages cite | With a backlog in the outbox, each message cited a bundle that everybody had forgotten. Each was a gap of 5 s, and a channel with no fault stood still. | Whoever cites holds, until the message is confirmed |
| A first join ends with the first sync | Two newcomers synced with each other, and then waited for history that everybody had trimmed | It ends on a round with a member that is no newcomer |
| Whoever calls `Join` is a newcomer | A channel is often created by joining a new invite. Then all were newcomers for ever, and gave history up unasked. | Only if the invite names members, and for 27 s at most |
| Giving up can wait until no history arrives | Some always trickles in, and each gap then took 27 s | One wait of 8 s for all the gaps under a cut |
| A search is cheap | In a jam every member searched at once, and made the jam | No round is shorter than a round trip |
| Those who keep everything can serve old cites | With one such member in ten, each returning author sent all the others to them: p99 4.3 s at 100 members, simulated | Old bundles are passed on for a moment. That alone gave 0.73 s. |

## What was still wrong

[Late delivery](late-delivery.md) has since replaced this way of giving up.

At 9d6b8dd, 9 of 10,400 fresh drawn seeds fail. Four look like faults of the judge, which is not confirmed. In 7053 the only other holder was wiped, and
joined again from now. In 31594 the message was logged, and trimmed while the app was slow. In 36321 the member is blocked, and reports other IDs as missing.
In 37478 the member that gave the receipt was rolled back before its app had read. The other five (7019, 7361, 32131, 33254, 39084) fail in one way. A member gives up a gap, and the cut that it adopts covers a message that
some connected member still holds. The message is reported, and order holds, but it was owed. In the seeds that we traced the holder was no
neighbour, or had got the message a second before. Listing by neighbours cannot end that.

The next design to try is a search by range: "does anybody hold anything unknown to me under this height?", with the claim travelling back as
for one ID ([search](search.md)).

## The corner cases, as format 5 has them

[docs/protocol.md](../docs/protocol.md#forgetting) has the main rules and the terms. A *burst* is a run of dated messages with no pause of a minute.

"Others have trimmed it" means that more neighbours recall trimming it than keep everything and never had it. If none recalls it, some member must be
unable to tell, and no member that keeps everything may lack it. An ID that apps have given up counts only once all the neighbours have.

Gaps are searched for together, and wait up to 15 s for each other, so that one `GiveUp` covers them. They are given up from the lowest, since a lower ID may bring
the ancestors of a higher one. A member that its neighbours' trimming outruns waits only once: its next search takes 3 s. A first catch-up ends when the member is first synced.

**Under the horizon,** a member fetches an unknown cite and looks at its chain. If its own cut does not cover the message, it is new, and is delivered in order. Otherwise it counts as had,
and its deps are not waited for, even in a new bundle. The member serves the last 256 such bundles, up to 512 KiB, because its neighbours may have to look at them too. Unless a burst or the chain's latest date names it exactly, it lists the message in `Status.Unverified`. It reports it in `Status.Gaps` instead in three cases:

- Damage has taken the chain from the cut, and only one height for all chains covers the message.
- Its author has found that both its folder and its clock were set back, and has packed the message again to say so.
- It is a lone message of format 1, in which all folders with one key share a chain, and it is not in this folder's outbox.

**Giving up** borrows the cut of a neighbour that has trimmed the ID, up to the ID's height. That covers all the ID's ancestors. If there is no such neighbour, every lower message
is marked late instead. Once the member has caught up, it no longer follows the cites of a bundle under the borrowed cut. So a returning author's old cite costs one fetch.
If that is a lone message with no date, it may be a copied folder's, so what it cites is fetched too, provided that some neighbour has trimmed nothing.
Otherwise, once it takes a lone message without its cites and the cut does not name that message exactly, it marks all lower messages late, since a copied folder may have forked the chain. So a new but low message, such as a newcomer's first, can get a needless mark.

**Joining from now** borrows the cut of what the oldest link had when they met, less the newest bundle, and counts its last 512 IDs as delivered. It believes no height above
the median of three neighbours' answers. What the cut does not cover is delivered unmarked, however old. What it covers comes, marked late, only if it is pushed, cited or a neighbour's head.
It names up to 16 heads of that history in its answers, so that a neighbour which is owed a side branch searches for it.
No message of the newcomer's leaves before the cut is on its disk, so it gets every answer. If its disk fails they leave all the same, and it may then skip no history.

**Trimming** spares what others may still need:

- A member does not trim its own unconfirmed messages, the bundles that it has packed, or what those cite, until a neighbour has given a receipt. It asks within a second of its last bundle, whether or not it has a limit yet.
- It keeps what its unconfirmed messages cite until they are confirmed, since their readers may have to look at it again.
- If one of its messages is confirmed without a neighbour that had been keeping up, it keeps that message for 45 s more, so that a slow reader can still fetch it.
- It still gives a receipt for a message that it has trimmed: from the record, or under the horizon once it has looked at the message again.
