# How do 20,000 joins reach everybody without slowing messages?

## The problem

In an [owned channel](owned-channels.md) a member must know that an author was admitted before it delivers the message. The aim was to stay within 5% of an open
channel's wait and bytes, and to let a newcomer read within 3 s. The member list is 3.6 MB.

## Options

Worked out for 20,000 members and messages of 230 bytes, of which 70% are their author's first:

| Proof | Bytes a message | Catch |
| --- | --- | --- |
| A certificate in every message | 72 | A second signature check |
| Only in an author's first | 50 | Members from now miss it |
| Fetched when needed, and only then | 127 | A round trip for most bundles |
| All joins before reading | 8 | A newcomer waits for 3.6 MB |
| The carrier vouches | 0 | A lying carrier admits anybody |
| **Joins in the background, and fetched when needed meanwhile** | 8 | Chosen |

One mechanism does both: a member lists a set of IDs at a neighbour, by ranges of their hashes, and pulls what it lacks. The set is a tier, or one key's papers.
Digests cover only standing records. Otherwise a revoked invite could still make everybody store joins. They are SHA-256, since with an XOR a moderator could choose 64 records that hide another's ban.

## Results, simulated

`peak.toml` against `peak-owned.toml` at 1,000 members, seeds 4 to 8:

| | Median wait, ms | p99 for each seed, ms | Mean upload, Mbit/s |
| --- | --- | --- | --- |
| Open | 260 | 388, 578, 419, 647, 389 | 1.384 |
| Owned | 261 | 394, 401, 414, 433, 385 | 1.403 |

The p99 is no gain: in three earlier pairs the outliers were 770 ms in an open run and 803 ms in an owned one. It was not run at 20,000. Each simulated member holds every
join, which adds 2 GB at 1,000, and grows with the square.

So the newcomer is tried among ten running members that hold 20,000 joins, at 10-20% loss. It first reads after about 1.8 to 3.3 s, in 15 joins. If a revocation lists all 20,000, those 400 kB are among
everybody's papers, and it takes about 2.2 to 4.6 s. With only ten authors, this leaves out the round trip that most bundles would wait at a real peak.

## What each change gave

The whole list took 108 to 131 s with 4 ranges and 40 parts under way, and 30 to 32 s with 16 and 80. Later builds take 38 to 66 s.

The time to a newcomer's first read, in seconds, as median and 90th percentile of 120 joins to a channel of ten:

| | Seeds from 0 | Fresh seeds |
| --- | --- | --- |
| An open channel | 1.74, 2.52 | |
| Owned | 2.00, 3.08 | 1.98, 2.64 |
| Asking for a stranger's papers before its tally has come | 2.02, 2.94 | |
| Sending frames twice until the link is admitted | 1.90, 2.88 | 1.86, 2.58 |
| Both | 1.82, 2.44 | 1.78, 2.44 |

The first try doubled requests for many parts too, so the long revocation came twice, and that newcomer took 5 s. The second doubles only small frames.
Neither change is in the product: the full simulator suite had not finished when the round closed to changes of protocol. They are kept as [a patch](spreading-records.patch).

A profile of that story had the digest of the joins at 21% of all CPU, since it was worked out after each batch. A tally now counts the joins, and different counts need no digest.
