# Finding random neighbours

Stripes flood within a colour, so each colour's graph must be random, and it must be there within a
second or two. All figures are simulated, at 15% loss and a 90 ms round trip. "Harness" is the
in-memory network of `internal/mesh`'s tests, which runs the mesh without the engine.

## Walks, not passive views

HyParView keeps a passive view fresh by shuffling. That costs bytes in every silent channel, needs 16
views for 16 colours, and an entry for a phone behind NAT is useless without a path to it. A random
walk costs nothing until a link is wanted, ends at a member that is alive and has room, and is itself
the path for punching. Passive views were ruled out on that reasoning and not built.

Each part of the walk was then switched off in turn (harness, 4,000 members join within 1 s and later
all become Ready together; constants edited on top of `9375eb1`):

| Variant | Colours lacking after 1 s / 2 s / 4 s | Links | Sibling clustering (random: about 0.053) |
| --- | --- | --- | --- |
| As built | 1.65 / 0.05 / 0.01 | 34.5 | 0.050 |
| 2 steps of mixing, not 4 | 1.08 / 0.02 / 0.00 | 34.2 | 0.083 |
| Steps sent once, not twice | 4.57 / 1.45 / 0.85 | 30.3 | 0.047 |
| No preference for members that lack a link | 1.30 / 0.02 / 0.00 | 37.0 | 0.061 |
| Rosters drawn from the last 64 to register | 1.60 / 0.04 / 0.01 | 33.6 | 0.269 |

The last row is why an introducer lists everybody. With a small table the Idle graph was a band 39 hops
long against 5, and no walk of a few steps repairs that.

## The wrong guess: measuring only a simultaneous start

Those figures looked finished, and the real simulator disagreed: a stripe reached about 30 members at
its second hop where a random graph gives 85. There, phones start over several seconds and each becomes
Ready at once. Every newcomer added 27 links to older members, surplus was pruned only after 10 s, so
the old ones filled up and turned newcomers away, and newcomers linked among themselves.

The cure is that of Law and Siu's expanders, as we remember it: a newcomer is put in the middle of a
random existing link, so old members' degrees do not change. Surplus that a walk made now goes after 1 s.

| Harness, 2,000 join over 7.5 s | Two-hop reach within a colour (random graph) | Links 7 s later | Fewest siblings |
| --- | --- | --- | --- |
| Add links (`f8eb661`) | 59 (85) | 40.1 | 1 |
| Splice, prune promptly (`8136bd1`) | 84 (79) | 31.5 | 11 |

The two changes went in together, so their shares are not known. In the real simulator, 20,000 members
that start over 7.5 s on three introducers are one graph at 10 s. At 15 s they have 31.4 links and 12.9
siblings, lack 0.05 colours, and reach 144 siblings in two hops against 142 for a random graph.

## What a set costs to form

Four hundred real nodes on one core spent a minute forming Ready sets, and collapsed if hurried: fixed
timeouts fired because answers were queued, and the retries lengthened the queue. Timeouts now stretch
with the round trip. Most packets were walks, and small channels were the dearest, since a walk for a
colour that does not exist ran its whole length. So the other colours now share one walk that branches,
and a walk ends once it has looked at 64 members.

| Packets a member in the first minute | 30 members | 100 | 300 | 1,500 |
| --- | --- | --- | --- | --- |
| A walk for each colour (`9375eb1`) | 934 | 622 | 431 | 408 |
| Shared walks (`f8eb661`) | 394 | 449 | 336 | 321 |

Asking a neighbour for its list would be cheaper still. It was not built: it needs a second mechanism
for members behind NAT, and does not help siblings.

## Rare colours

Among 200 members one colour often has only 4, and each of those must then serve 49 others. With a
bound of 42 links, a fifth of the members still lacked that colour after 20 s. A member that finds few siblings
now accepts 58.

## Which rules do the tests hold?

We switched off fifteen rules in turn, and ran the package's own tests. No whole channel was run, so nothing was deleted.

| Result | Rules |
| --- | --- |
| A test fails | Excusing pings in an outage, more pings at high loss, pursuing a lost member, room for a rare colour, keeping rosters from a dead link |
| All pass | Splicing, shedding a link, ending a walk at a neighbour from another channel, `resumeBackoff`, `gained`, `hasten`, `hostsSymmetric`, members only heard of, `noticeRestart`, yielding a crossed dial |

The second row is under 200 lines. In the rate controller such rules mostly proved to be [needed in whole channels](rate-control.md#which-rules-can-go).
The demands `Calm` and `Busy` are never set by the product, though many of the mesh's tests use them. Those tests should move to `Idle` and `Ready`, and the two should go.
