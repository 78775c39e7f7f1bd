# Keeping as much as was asked

## The problem

Retention removed whole segments, and believed the wall clock. Both are fine while the limit is there from the start and
the clock is right. Real nodes at ee477e0 showed what happens otherwise. One run each, before and after:

| Setting | ee477e0 | Now |
| --- | --- | --- |
| 6 MB of history, and then a budget of 2 MB | 6.24 MB stayed. Three lines later, 3 of 1,503 were left. | 1.79 MB after 1.1 s, and 416 lines left |
| The same budget, set first | 1.76 MB, 401 lines | 1.77 MB, 405 lines |
| A limit of 30 days, and the clock put right from 1970 | 21 of 201 fresh lines left | All 201 |
| A limit of 8 s, and one line dated a year ahead | No later line ever went | Gone after 7.5 s |

Reading found two more of the kind. An age limit that was set later could not trim a segment that spanned months. And closing
a segment dated it anew, so the old history of a quiet channel got a whole new term.

## Segments that are too large

| Option | Why not |
| --- | --- |
| Always keep segments at an eighth of the log, as was done under a budget | It cannot help a limit that is far under the log's size, or a folder that exists. |
| Hide the front, and free it once the whole segment may go | The disk stays full, and the text stays. |
| Punch a hole in the file | Not every file system can, and the file keeps its length in a backup. |
| Copy the records that stay to a new file (chosen) | It needs that much free space. |

Only the last was built. A position is made from its record's chain, which the copy keeps, so no position changes. Only a segment of
over a quarter of the limit is copied, and each copy takes an eighth of the limit off it. So a new limit costs at most about six copies.

The hard part was to change a log, its index, the manifest and the floor file in one step, while readers use the old ones. The log's own
first record already says where it starts, so the log is the truth and the others follow. My first version renamed the copy when the
commit finished, and left the name to the next commit's sync. Seed 72 of the model test lost power in between, and the trimmed entries
came back. Now the commit gives the copy a durable name of its own, and `Open` finishes the rename.

With this, the special case for logs under a budget could go. Segments may also grow with the log while trimming is held up.

## The clock

| Option | Why not |
| --- | --- |
| Count only the time for which the node runs | A phone that mostly sleeps or is off would keep many times the limit. |
| Take a jump against Go's monotonic clock for a setting of the clock | That clock stops in sleep, so each sleep would count as one. |
| Store a second, steady time in each record | A new format, and it still cannot span a restart. |
| Compare with a clock that runs in sleep, and move the segments' dates (chosen) | |

The manifest already had a date for each segment, so that needs no new field. A record's age is its segment's, plus the distance
to the segment's last record.

A restart is the weak point: a clock that is a year ahead looks just like a year of being off, and an age limit must count the second.
So that case is still lost. The others can be told: time does not run backwards, no node is off for ten years, and a clock that was
set back by a year and is then a year further on has most likely been put right. The last needs one stored number. Without it, moving
the dates would have made things worse than before: one start with a dead battery's date, and the next would delete everything.

## Trimming in the commit

The engine used to parse the segments and sync the floor file under the node's mutex, in slices of 256 KiB. Its decisions were a
callback for each bundle. They are now three values: the last entry that may go, a few IDs to keep, and how far others have the log.

`go test ./internal/store -run '^$' -bench Forgetting -benchtime 1x`, real disk, one run each at a load of 25 to 45 on 32 cores:

| Limit | ee477e0: slowest trim under the mutex | ee477e0: slowest commit | Now: slowest trim and commits together |
| --- | --- | --- | --- |
| 1 MiB | 44 ms | 27 ms | 37 ms |
| 64 MiB | 85 ms | 102 ms | 129 ms |

Packets are now handled meanwhile, but sends and reads still wait for that commit. The slices went, since sealing already reads as much.
Deleting the files and rewriting the outbox [followed](syncs-off-the-mutex.md).

I first kept an unconfirmed message in the log until it was confirmed. A story failed: with one member away, confirming took 10 s, and the
log reached 1.5 times its cap. The outbox serves the message anyway, so one receipt for the heads is enough, as it was before.

## Trimmed text in the outbox

Confirmed messages stayed in the outbox's two files until they made up 128 KiB, which a person may take months to write. Rewriting the files
at each confirmation would add a sync to each send. Instead the outbox notes the least height among its confirmed messages, and is rewritten
when trimming reaches that height. That is about once for each limit's worth of history, and never without a limit.

## Trimmed text in remnants and shelved files

Both kinds of file may hold the only copy of other messages, so they cannot be deleted. Copying what stays would need free space, and move the offsets that frames are summed with.
A trim now writes zeros over the bundles that it removes. It remembers the heights that are left in each file, so most trims read none. The first after a start reads them all.

## Trimming a damaged record

A record that nobody could mend was trimmed under a height that covered every author. On real nodes, one bad byte then made a member skip a new message from an author that had been away.
The record's IDs are in its head or the index. Putting them only in the record of trimmed IDs would put the fault off until that moves on, so the floor file keeps up to 2,048 of them for good.
The same run now delivers the message.

## Lookups while trimming is held up

A search keeps a guide for each sorted array, with a Bloom filter for a small one. There was room for 32. A member with a limit of 60 KB that
cannot trim has hundreds of segments of 8 KiB, and looks for a late ID in all of them in turn. So each search evicted the guide that was needed
next, and built a filter that was never used. Guides are now bounded in bytes, which holds a thousand small ones.

Seven real members with that limit, under 60 s of faults, had failed to come to rest in 6 runs of 10. With all the changes on this page they came to rest
in 4 runs of 4. I did not run the change to the guides by itself. In a test with 300 segments, 100 lookups now read at most four pages a segment in all.
