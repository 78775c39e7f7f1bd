# Merging long offline outboxes

**The problem.** Twenty members of a kept channel each write 3,000 short messages offline, and wake together at 10% loss. All 24 processes share
four cores (`cases/load/offline_outboxes_merge.py`). The merge took 493 s at 0fe3b940, and the target was 50 s. It now takes 21 to 42 s: four runs of the case, which looks every 5 s, took 42, 21, 36 and 36 s, and four of a script that looks every second took 24 to 31 s.

All figures are from real processes unless they are marked simulated. The machine ran other work, which took up to a quarter of the four cores' time.
The feed's repair and the packer were rewritten at the same time, so only the pairs of runs below say what one change gains. Most pairs have one run on each side.

## The limit

Each of 24 nodes must check 60,000 signatures, which the profiles put at 23 CPU-seconds in all. To parse, log and commit each message once, and to send it once to
each node, takes about 12 more. So the limit is about 35 CPU-seconds, or **9 s on four cores**. A run takes 72 to 107 CPU-seconds, and about three times the limit.

## Where the time goes

| | Before (98400383, ended at 60 s) | After, folders in memory (two runs) | After, on a real disk (two runs) |
| --- | --- | --- | --- |
| All messages confirmed | 19,000 were not | 27 and 22 s | 23 and 30 s |
| Half of the phones have all | None had over two thirds | 27 and 22 s | 23 and 30 s |
| 90% of them | | 27 and 22 s | 23 and 31 s |
| The last | | 27 and 24 s | 24 and 31 s |
| CPU-seconds of keepers, and of phones | 81 and 165 | 23 and 58; 19 and 53 | 21 and 64; 29 and 78 |
| Idle core-seconds | 5 | 2 and 1 | 1 and 1 |

The cores are busy throughout, and there is no tail: the last phone ends within 2 s of the last confirmation. Of the 74 s in the profiles of the first run, signatures take 31%,
system calls for packets 10%, commits 8%, look-ups by ID 7%, parsing 7%, appending 4% and the garbage collector 4%. The rest is spread over the engine and the mesh.
Before, look-ups by ID took 32% of the phones' time, and two thirds of that was opening index files.

**What stands in the way of twice the limit.** An author that has packed bundles links at its wake, to get receipts for them. So much of the log travels by the mesh as well as by the
feed, and keepers send 510 MB where 320 would do.

## What each change gained

| Change | Without | With |
| --- | --- | --- |
| The graph keeps its gaps in a set. Every index may get a filter, and 16 indexes and 16 logs stay open. | Phones spend 47 s on look-ups, and nothing ends in 60 s | 9 s. All is confirmed at 45 s, and 6 of 21 phones are done at 60 s. |
| **A deposit carries the bundles in which the author has packed its messages.** | As in the row above | All is confirmed at 16 s, and half of the phones are done at 22 s. One was not at 52 s. |
| **The packer parks a page of an outbox behind its parked messages.** | 34 and 48 s in memory, and 38 to 55 s on a disk, some with other trials | 21 and 28 s, and 24 s on a disk |
| The reader makes no look-up for each gap with each packet | On a disk, 7 phones are done at 70 s | 41 s. The two runs also differed in a trial at the packer. |
| A delivered bundle is not compared with every withheld message | 5% of the phones' CPU | Not measured again |

Three more changes concern the bytes that an author uploads. This is one author with 11.4 MB in messages of 60 KB (simulated):

| | Sent, MB |
| --- | --- |
| With all three | 12.0 |
| A keeper does not pass a long deposit to its siblings | 18.2 |
| The author links after 20 s, though it is still uploading | 18.3 |
| Deposits do not keep to the author's limit, so keepers drop whole pages | 100.6 |

They cost time where the uplink is free. Keepers and neighbours used to fetch an outbox from a linked author as history, which the author's limit of 400 KB/s does not cover.
Four outboxes of 13 MB then merged in 29 s, and each author sent 72 to 297 MB. They now take 34 s, and an author sends 16 MB. We chose the bytes, since a phone's uplink is not free.

## Other shapes

| Shape | Seconds until all have everything |
| --- | --- |
| Eight authors with 5,000 each | 10 |
| The authors wake 2 s apart, the last at 40 s | 46 |
| The authors were awake, and their network was down | 17 |
| No keepers | 29, and 41 before |
| Four authors with 200 messages of 64 KiB each, and twelve readers | 34. Before, 90% of the phones took 45 s, and the last over 100 s. |

## Wrong guesses, and what lost

- **That the scans were the whole cause.** Without them the cores were as busy as before, with copies. The keepers logged each message alone or in the packer's bundle, and then got the author's bundle around it too.
- **That the mesh must be kept out.** An oracle in which no phone linked still had a tail of over 50 s. One in which each phone read one keeper's log in order, from its start, had none, and took 19 to 36 s. So the tail was the feed's.
- **That mixed outboxes come from withheld messages.** We built a note of each message's bundle, and removed it. On a real disk each commit saves only a few messages, so an author simply logs small bundles and lone messages in turn.
- **That a page with an author's bundles should bypass the packer.** Three runs took 37 s, over 50 s and over 70 s, though faults of the reader had a part in those. We dropped it.
- **That the packer's queue overflowed.** It does, and it then drops the front of a chain. But making room and forwarding again gave 36, 38 and 55 s (`merging-offline-outboxes.patch`).
  A log of what the blocked deposits waited for showed the cause in one run: 111 of 133 waited for a parked message.
- **That the packer should take a page's parked messages too.** It took 36 s.
- **That long pages should never be packed.** All was confirmed at 22 s, but the log had twice the records, and a flood needs the packer.

Parking behind a parked message also applies to a live long deposit. With it, `scenarios/packer-over-the-limit.toml` has a p99 wait of 1.06 s on seed 1 (simulated). It was about 0.9 s just before.
