# How does a reader find an earlier try of a post?

**The problem.** An entry is a repeat if an earlier one has its post. The first build kept a map of the whole log in memory. Each start read the whole log to fill it,
it had no bound, it forgot trimmed posts at a restart, and it passed over a damaged record as if that held no post.
An ID is cheap to find because it starts with its height. A post has none, and the busiest channel fills about 690 segments a day.

**The design.** Each index and each file of trimmed IDs has a sorted array of posts. At first a read searched the segments from 8,192 heights below its entry upwards, and the figures in the next section are of that design. It now [covers the whole log](#the-whole-log).
The last segment has a hash table, which the first search makes. The map lives on as the model test's twin: `TestRepeatsAgainstTwin` compares every entry across crashes, failed syncs, rot and trimming.

## What a read costs

Real: `go test ./internal/store -run '^$' -bench Repeat -benchtime 300ms -count 3`, on three cores of a busy AMD EPYC, with a warm page cache.
Bundles hold 24 messages of 100 bytes. The figures are µs a message, least to greatest of three runs.

| Messages in the log | Live, no tag | Live, tagged | History, no tag | History, tagged | The lowest message, tagged |
| --- | --- | --- | --- | --- | --- |
| 2,400 | 0.03 | 0.13-0.15 | 0.8-1.0 | 1.2 | 0.12-0.15 |
| 120,000 | 0.02 | 0.34-0.53 | 1.3-1.4 | 3.6-4.2 | 0.63-0.66 |
| 1,200,000 | 0.02-0.03 | 0.49-0.73 | 1.2-1.3 | 4.5-5.6 | 3.6-4.6, and 414 in the first run, with cold search caches |

A reader of history pays for one page of its own segment, since that segment's filter always holds the post. A very low message searches every segment above it, which an ID lookup can have to do as well.
At 690 segments a day that may take some tenths of a second after a month (estimated from the cold figure).

| Change by itself, at 120,000 tagged messages | Live | History |
| --- | --- | --- |
| As built | 0.37-0.40 | 3.2-3.5 |
| No filters for large arrays, as for IDs | 31-34 | 38-50 |
| Search caches of 320 KiB, as before, in place of 640 | 0.48-0.49 | 3.6-4.1 |

We expected a probe without a filter to cost one page. It costs about 10 µs, most likely because the store holds one index open, and so opens a file for each probe.
The larger caches gain little here. We raised them because the window of the busiest channel spans four sealed segments, whose filters come to just over 320 KiB.

A keyed message takes 26 more bytes on disk: 22 in the index and 4 in its record's head.

## Three things that the design had missed

**A damaged record hides its posts.** Without an index, nothing else says what they were.

| Option | Verdict |
| --- | --- |
| Take the entry as new | The text comes twice, and a mend milliseconds later changes the answer |
| Wait at every later keyed entry | One record that nobody can mend stops a live reader, who used to get past it |
| Wait until the record is missing | The answer would rest on a timer, and a phone that is alone could not read |
| Store `Repeat` at the append | Members that never read would search too, and an append during the damage has the same doubt |
| **Four bytes of each post in the record's head** | Chosen. Only a likely repeat waits. A head has room for 32, so behind a larger bundle all keyed entries wait, but those come in busy channels, where neighbours mend at once. |

**An entry could be a repeat of itself.** A trim of a segment's front writes its IDs before the entries leave the log. After a crash between the two, the first try found its own post among the trimmed ones,
and the only copy of the text was hidden. So a trimmed post points to its ID's row, and counts only if the log lacks that ID. `TestEntryIsNoRepeatOfItsOwnRowInALedger` fails without that.

**A larger least size would change channels without keys.** So the least is now counted in IDs, 9,216 as before, and posts come on top: 476 KiB if every message has one.
That took four channels to 3.0 MB under a disk budget of 2 MB (`retention/keys_fit_the_disk_budget`, real). So under a budget the posts may add only up to half the channel's share, and past that the reach shrinks, to about 4,900 keyed messages.

## Memory

A map from post to record would take over 30 bytes a message in each member. The posts are instead in `wire.Contents`, which simulated members share, and the table holds 4-byte slots that point there.
That is for the simulation of 20,000 members. We reckoned it, and did not build the other.

## The whole log

**The problem.** The bounded search forgot a post after 100,000 more, which is six minutes of the busiest channel ([the bug](bugs/retry-unmarked-in-a-long-log.md)).
Nearly every lookup is for a post that is new, so it must rule out the whole log. With bounded memory that takes at least one read from disk.

| Option | Verdict |
| --- | --- |
| Search every segment's index | The old code did that for a very low message: 6-8 ms each at 12 million messages (real). |
| A filter of all posts in memory | Not built. At 2 bytes a post it grows by 52 MB a day of the peak. |
| One hash table on disk, updated in place | Not built. It would need one read, but each sealed segment would dirty 37,000 random pages, many times the segment's size. |
| Sorted tables of whole posts, as for keys | Not built. They are over twice as large, and a search needs several reads or fences in memory. |
| The author says that a try is its first | Not built. An author that has forgotten a key cannot know, and earlier releases do not say. |
| **Immutable hash tables, merged as in an LSM tree** | Chosen. A row is 5 bytes of a salted hash and 3 of a segment's number. The hash gives the page, so a lookup is one read of each table, with nothing in memory. |

A table only names segments, and their own indexes decide. So a short hash, a lost table or a bad page costs time and never changes an answer.
Merges run in steps of 32,768 rows beside a commit's sync, so no send waits for a whole merge. ([They have since left the commit.](keeper-engine.md#housekeeping-leaves-the-commit)) A keeper with a push gateway builds the tables too, since it does not push a repeat.

Real: `BenchmarkRepeat` with keyed messages, old and new in turn, three runs each, on one core of a busy machine with a warm page cache. The figures are µs a message, least to greatest.

| Messages in the log | Append, before | After | Live read, before | After | History, before | After | Lowest, before | After |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 120,000 | 6.4-7.1 | 6.5-7.5 | 0.8-1.2 | 1.3-1.4 | 4.0-4.4 | 3.3-3.7 | 0.8-1.1 | 1.3-1.6 |
| 1,200,000 | 6.5-7.2 | 7.2-7.5 | 0.6-0.7 | 2.4-2.9 | 3.6-4.3 | 3.1-3.9 | 7.6-12.9 | 2.2-2.8 |
| 12,000,000 | 6.3-7.0 | 7.8-14.1 | 0.6-0.9 | 2.1-2.7 | 3.9-5.1 | 3.0-3.6 | 6,300-8,300 | 1.8-2.6 |

An append includes its share of syncs, sealing and merges. The run of 14.1 had other programs on its core, and the others gave 7.8 and 8.5.
A live read costs about 2 µs more, which is 0.06% of a core at 300 messages a second. History became cheaper, which we had not expected. A table that lists a post once in the entry's
own segment shows that the segment has no other try, so the reader no longer opens that index. We did not measure that shortcut by itself.

The tables take 10 bytes a keyed message. The first start of a folder that has none took 0.4-0.45 s at 1.2 million messages, and 8.3-9.6 s at 12 million.

[A later check](check-of-moderation-and-repeats.md#what-the-index-of-posts-costs) measured a cold page cache, and the wait from send to app during a merge.

**A mistake that we caught by reading.** At first any failed read of a table dropped it, and any failed read of a segment's index marked that segment as one that every lookup must search.
A disk that fails for a moment would then have made all later reads slow for good. Only a bad checksum or a missing file has those effects now.
