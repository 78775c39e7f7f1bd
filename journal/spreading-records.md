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

The p99 is no gain: in three earlier pairs the outliers were 770 ms in an open run and 803 ms in an owned one. Each simulated member then held its own copy of every
join, which added 2 GB at 1,000, and grew with the square.

So the newcomer was tried among ten running members that hold 20,000 joins, at 10-20% loss. It first reads after about 1.8 to 3.3 s, in 15 joins. If a revocation lists all 20,000, those 400 kB are among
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
Both are in the product.

A profile of that story had the digest of the joins at 21% of all CPU, since it was worked out after each batch. A tally now counts the joins, and different counts need no digest.

## An established channel

Simulated members now start with the list, in one shared copy. That is a shortcut: it leaves out the day on which all join, and the memory that each real phone pays, which is [below](#what-the-list-costs-a-phone).

| Members, seed | p99 open and owned, ms | Bytes a delivery |
| --- | --- | --- |
| 2,000, 4101 | 398, 397 | 538, 565 |
| 2,000, 4102 | 358, 379 | 567, 575 |
| 2,000, 4103 | 377, 383 | 557, 559 |
| 5,000, 4104 | 403, 383 | 549, 584 |

The mean excess, 3.3%, is about the share of the grant's 8 bytes in a message, and two runs reached 5%. Nearly all authors name the same invite, so a packed bundle now says "the same again" in one byte.
With that, 300 members and no faults take 600, 626 and 622 bytes against 606, 621 and 618. But seed 4104 at 5,000 still takes 587 against 561, with a p99 of 345 ms against 365. That 4.6% is not explained, and 20,000 were not run.

Among ten authors a newcomer had looked as quick as in an open channel. Among 2,000 its median first read took 2.6 s against 2.0, since each bundle waits for the unluckiest of dozens of passes.
With 500 running members at the peak, a list of 20,000, and 28 newcomers from now, the seconds until it had 20 messages were:

| Median, 90th percentile | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| An open channel | 1.69, 2.49 | | |
| Owned | 2.55, 3.44 | 2.46, 3.38 | 2.60, 3.22 |
| Putting off the whole list for 4 s | 2.43, 3.76 | | |
| Asking for each pass twice | 2.27, 3.29 | | |
| **Asking again every half round trip** | 2.05, 2.63 | 2.52, 2.87 | 2.18, 3.12 |
| All three | 2.08, 2.78 | | |

The guess had been that the list's download was in the way. It is not. The chosen change also took 30 to 40 ms off that channel's p99 on each seed. About one newcomer in ten still takes over 3 s.

## What the list costs a phone

Real: two programs with only the library, on loopback at 250 messages a second, one run of each.

| 20,000 joins | Heap, MB | Resident, MB | `Open`, s |
| --- | --- | --- | --- |
| None | | 20-21 | 0.01 |
| As parsed records, in two maps | 11.5 | 42 | 0.12 |
| **As bare fields, in sorted lists** | 4.9 | 30.5, after a peak of 35 at the start | 0.08 |

The newcomer read after 0.7 s. It had the list after 4 s, for 5.1 MB and 2.4 s of CPU, and keeps it in 7.5 MB of disk.
So such a phone is over the 25 MB that others keep to. Half of what is left is signatures, which are needed only to serve a join. Leaving them in the file was not tried: a join could then be held and yet unreadable.
