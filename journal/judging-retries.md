# How does the judge see a retry that makes a second message?

All figures are simulated.

## The problem

Until format 5 a key had one ID. So the judge knew a message by the number in its payload, and a second entry with that number was
a duplicate. The drawn seeds avoided every retry that could make one: after a rollback an app repeated only the sends that its log had
again. That is why they never found a bug of this family.

Now a folder that has forgotten a send makes a second message with the same payload, and readers mark it. The promise has four parts:

1. An app is shown each post once, at the try that comes first in its log.
2. Every ID that `Send` returns enters every log.
3. No two different sends share a post.
4. Nothing else is marked as a repeat.

## Options

Only the third was built.

| Option | Verdict |
| --- | --- |
| Judge posts, and drop repeats before the judge | It checks 1 and 4, but not 2. It cannot see a second try that is lost, reordered or falsely confirmed. Gaps and waivers name IDs, so they would need a second meaning. |
| Give the judge a table of IDs for each post | Every set and rank in it would need two forms, and the log would grow past its two bytes a delivery. |
| Let a second try take an unused number from the app's plan | The judge owes, orders and confirms it like any message, with no change. One record says which post it belongs to, and one rule of 35 lines checks the marks. |

The simulator finds a second try's number by its ID. So it lets no crash fall inside that one call. Crashes between the call and its commit
are drawn as before, and a story has the copy that is made during a send.

The same means tests devices. An app also repeats a key and payload of another device: its own from before a wipe, or its twin's. That message
gets no such record, so it must come unmarked.

Real runs draw no retries after a set-back, so there any repeat is a fault. The audit has them, and knows a post by its key.

## What the seeds reach

The first version passed at once, and the counters showed why: it reached little.

| Draw | Seeds | In which an app got a repeat | With a retry after a rejoin from now |
| --- | --- | --- | --- |
| Retries in place of later sends, and at a start if a send fell due while the phone was down | 2,000 | 28 | 0 |
| Also apps that give up a recovery, and leavers that join from now | 2,000 | 21 | 2 to 4 |
| Also at each start and each return, and fewer phones rolled back at once | 2,500 | 87 | 30 or more |

A retry makes a second message only in the moment before the node has caught up, so the app must retry as it starts. And in a small group
that is rolled back again and again, the first try is mostly destroyed, so nobody sees two. A backup never made a second try until apps gave up its recovery.

## Planted faults

Each was planted in the product, one at a time, and seeds 1 to 300 were run with the last draw.

| Fault | Seeds that failed |
| --- | --- |
| None | 0 |
| Nothing is marked as a repeat | 8, which are all that had one |
| One tag in 256 is always marked | 64 |
| The tag leaves the device out | 26 |
| The tag takes the folder's mark in place of its device | 24 |
| An own message that comes back gets no row in the key table | 12 |
| `NewDevice` does nothing | 0, and 11 of seeds 1 to 900 |

A `NewDevice` that does nothing is the hardest to see. It takes a twin that is wiped, a copy that the judge can accept, and a send by each twin afterwards.
The stories in `devicekeys_test.go` cover it directly.

## What the fresh seeds found

| Seed | Cause | In |
| --- | --- | --- |
| 20019, size 3 | It failed in one run of twelve. The graph of parked bundles asked the log in the order of a map, and a failing disk draws for each read. 600 further seeds then replayed alike. | The product |
| The same | The run ended at 80 s, in a spell of failing reads that lasted to 85 s. Delivered bundles then look parked. | The simulator |
| 110231 | An author behind a symmetric NAT kept one relayed link, to a member from now, and never reached a holder of its message. | The product |
| 131368 | A retry of a confirmed message got `ErrBusy`, since one look-up failed and the next did not. | The product |
| 110861 | The last look at a disk that was rolled back failed with the node's own reads, so a true receipt seemed false. | The simulator |
| 120884 | A backup lacked the waivers that were worked out at the end of its window. | The simulator |
| 15009275 | A refused read used up the permission for a cut of the log. | The simulator |
| 211855 | A member told its neighbours always of the same 16 parked heads, so a low branch stayed unknown to them. | The product |
| 230063, overrun | A holder answered that a message is inside a bundle, which the asker had parked abridged. It waited 7 s for each message of a long chain. | The product |
| 240063, overrun | After that same answer, a message that no parked bundle watched was dropped. | The product |
| 252126 | A join went on after the file `line` had failed to be written. | The product |
| 81007611 | A start found an entry of the outbox only once and vouched for it, and then that copy rotted. | The product |
| 81006488 | A sync on a full disk was taken to have written the log's mark. | The simulator |
| 81003264; 81200435, size 3 | Failing reads kept an app from entries until retention took them. | The simulator |
| 272302 | A member whose neighbours are all from now never hears of a side branch under their start, until a later message follows it. `openbranches_test.go` shows it on 3 of 6 seeds, and on 4 at a80de10. Seeking up to 12 links until one has no floor passed the seed, but left the story at 3 of 6. Not fixed. | The product |
| 240191, overrun | A neighbour trimmed an ancestor of a gap 8 s after that was given up, just before it was asked for. It is reported, and not fixed. | A limit |

My first guess at 20019 was that `--trace` changed the run. It only seemed to, because the seed did not replay at all. But it did change 81200435: a status
may read the disk. So a trace now leaves out the status of a phone whose disk is to fail.

## Needless late marks

A member from now that takes a lone message without its cites marks all lower ones late. The judge has no heights, so the driver says
whether an entry is lower than an earlier marked one. Only that is newly allowed, and only to a member from now.
