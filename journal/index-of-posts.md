# How does a reader find an earlier try of a post?

**The problem.** An entry is a repeat if an earlier one has its post. The first build kept a map of the whole log in memory. Each start read the whole log to fill it,
it had no bound, it forgot trimmed posts at a restart, and it passed over a damaged record as if that held no post.
An ID is cheap to find because it starts with its height. A post has none, and the busiest channel fills about 690 segments a day.

**The design.** Each index and each file of trimmed IDs has a sorted array of posts. A read searches the segments from 8,192 heights below its entry upwards.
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
That took four channels to 3.0 MB under a disk budget of 2 MB (`keys_exceed_disk_budget`, real). So under a budget the posts may add only up to half the channel's share, and past that the reach shrinks, to about 4,900 keyed messages.

## Memory

A map from post to record would take over 30 bytes a message in each member. The posts are instead in `wire.Contents`, which simulated members share, and the table holds 4-byte slots that point there.
That is for the simulation of 20,000 members. We reckoned it, and did not build the other.
