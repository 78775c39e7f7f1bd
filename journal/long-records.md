# Long records

A purge of 7,000 posts makes a record of 140 KB, and the longest has 1 MB. A visit's answer held 128 KiB and had no cursor, and on links each pull allocated its own copy.

## On a visit

| Option | Result |
| --- | --- |
| Only a cursor | Not built. Each new record would bring again the long ones in its range. |
| The question lists the long records that the asker has | Not built. Every comparison would pay 20 bytes for each. |
| A cursor, and the answer names long records | Taken. The next question repeats both, so keepers remember nothing. |

In `TestAnswersBringEachLongRecordOnce`, 2.3 MB of records take under 10 KB more than their size, and each later redaction under 10 KB. Before, no answer was ever whole.
The cursor rides in an entry that is no record, and a byte at the end of the question asks for it. bd7c819 skips both.

We ran builds against each other, with a purge of 7,000 posts and then eight redactions, once each (real):

| Keepers | Moderator | Reader | Redactions that arrived |
| --- | --- | --- | --- |
| bd7c819 | bd7c819 | bd7c819 | 7 |
| New | bd7c819 | bd7c819 | 3 |
| bd7c819 | New | Either | 8 |
| New | New | bd7c819 | 8 |

Which ones an old moderator loses depends on their IDs. After all had upgraded, each run kept its fleet and got four more.

A visitor now [reads long records as a stream](bugs/long-mute-outlasts-every-wake.md), so short wakes add up. It still uploads one in a single call, so that wake must last long enough for the longest: 2 s at 4 Mbit/s.

## On links

One buffer for each record, filled from all neighbours, would be least. But a record can be checked only when it is whole, so a banned key could spoil the download of its ban with one part.
So there is one for each neighbour, and the others wait for the one that is furthest on. A newcomer's peak after a purge of 40,000 posts fell from 340-393 MB to 44 MB (real).
