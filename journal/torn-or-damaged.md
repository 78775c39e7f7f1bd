# Telling a torn write from damage

## The problem

A bad checksum near the end of a file has two causes that call for opposite answers. A write that a crash tore
must be cut off: nobody was told of it, and perhaps nobody else has it. A record that rotted must be kept and
fetched again: the app may have read it, and cutting it would make its position stale.

## Options

| Option | Why not |
| --- | --- |
| Call it damage if a good record follows | A power loss can leave a hole with good records after it. The fake disk does so. |
| A second sync for a commit record | It doubles the wait for every message. |
| Append a mark after each commit | It is lost together with the end of the file, which for the outbox would be a silent loss. Not built. |
| **Rewrite a mark in the header after each commit, unsynced** | Chosen |

The mark costs no time that could be measured: 484 µs a commit against 518 µs for a bare write and sync of the
same bundle (real disk, `-bench Commit`). It does cost flash, as one more dirty page. By `/proc/self/io` over 1,000
commits, a 3.2 KB bundle writes 11.4 KB against 7.3 KB bare, and a 224-byte one 8.4 KB against 4.3 KB. If wear
matters more than it does now, an appended mark for the log alone is the thing to try.

After a power loss the mark can be one commit old. Damage in that one commit is then taken for a tear.

A failed write of the mark was first ignored, since an old mark "only detects less damage". Drawn seed 730295 (at 7ae59e7) showed what that costs. A full disk refused two marks, as a
copy-on-write file system may. The app read six entries with the mark at the first, the node was killed, and a rotten byte in the fifth passed for a tear. Trying again would not have helped, since the
disk was full until the kill. So the mark is now written in the commit, which fails without it.

## What can be saved

Each record's head has its own checksum, the bundle's ID, and the running hash both before and after. So a bad
body can be asked for, and a bad head can be worked out from the body and the next head. The outbox and the small
files hold everything twice, since no peer could give them back. A test inverts each byte of each file in turn
(every 29th in the indexes) and requires every position to survive.

A damaged packed bundle hides which messages it held. I first meant to cut the log there. But the app would then
read everything after it again, so the store refuses older unknown messages until the bundle is back.

## What the tests found

The store runs against a naive twin while the disk fills, rots, fails and loses power between any two operations.

| Found at | Fault |
| --- | --- |
| 1 seed in 200 | Open skipped the sync of a file that matched its mark. The run before had cut it and been killed, so a power loss undid the cut. |
| 3 in 4,000 | A failed read while judging an unsynced outbox entry counted as "its deps are there". |
| 2 in 4,000 | Open trusted a floor whose rename was not yet synced, because it synced the folder last. |
| 1 in 200, once an unrelated change had shifted the draws | Open removed an empty segment without syncing the folder, and a power loss brought back the records of a failed commit. |
| Reading the code | `Mend` took a solo bundle out of the durable heads, since a solo bundle covers its own ID. The next message might not have cited it. |

Three of the five are one wrong guess: that what Open finds after a kill is on the disk.
