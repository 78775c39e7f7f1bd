# The member checks the count

## The problem

A summary's count came from a keeper, which guessed the member's log from 16 landmarks and one height. Testers found seven ways to make that guess 0 or the whole history,
and `SkipBehind` dropped messages on its word. The drawn seeds checked no count. Once they did, 23 of 200 fresh seeds of `--previews --mentions` failed: 15 on a summary, and 8 on the reason for a skip.

## The options

| Option | Outcome |
| --- | --- |
| More landmarks, at doubling distances | Not built. It costs about 500 bytes a channel, and each new trigger would need another kind of landmark. |
| The keeper lists every new ID, and the member strikes some out | Not built. For 100 channels that are each 200 behind, the IDs alone are 440 KB. |
| The keeper lists only the lowest IDs that it has counted, as a proof | Not built. It shows when a count is wrong, but needs a second mechanism to correct it. |
| The keeper counts what is above the member's greatest height, and lists the rest | Chosen. Nothing above that height can be in the member's log, so the usual backlog needs no list. |

[The manual](../docs/previews.md#counting) describes the result. The keeper reads the high part in the order of its log, and does not walk down the graph. Each message cites its author's
previous one, so the frontier of a walk grows with the number of authors, while a scan goes on from one ID.

An ID does not tell a member whether it lies in skipped or trimmed history. So under that height the keeper adds the author and the date, and the member asks its cuts.

## The proof for a skip

It counts backwards from the end of the keeper's log. A count from the start would race the catch-up, which reads the same messages: each one that arrives makes the proof one shorter.

Keepers of the last release send no tally, so the member reads their pages and counts for itself. On a line of 2 Mbit/s that took so long that the member had 1,015 of 2,000 messages before it skipped, with a limit of 300.
The difference between the lengths of the two logs is a proof too, for a member of an open channel that has never passed over any history. With that it got 207. Other members still read the pages.

## Wrong guesses

- **That a message which the store has is in the log.** Seven of the first 200 seeds failed, because the member struck out messages that were not yet on disk. The app cannot read those, and a failed commit may drop them.
- **That the rest of a long backlog is the difference of two indexes.** One seed counted 516 where at most 361 could be counted. The keeper now takes 64 samples of the rest, and leaves out the share of own, repeated and hidden messages.
- **That whatever a long backlog cites early is all that it cites.** A mention that the keepers logged while the member was cut off may be cited only by the backlog's last message. A test showed that the summary then missed it, and claimed to be complete. The keeper now notes the heads that stay for long.

## The cost

`bench/cmd/preview summaries` ran on real nodes, with 100 channels that were each 200 behind, at 15% loss and a round trip of 90 ms. Old and new ran in turn, three times each, with 12 calls through each of the three APIs.
The machine's load was 80 to 170 on 32 cores. The ranges are over those nine series.

| | Median | Slowest call | KB both ways, median | KB, largest |
| --- | --- | --- | --- | --- |
| Before | 0.46-0.53 s | 0.85 s | 77-82 | 96 |
| After | 0.43-0.53 s | 0.87 s | 79-83 | 96 |

That benchmark's phones have empty logs, so nothing is listed. The next table is of one keeper's answer to a member with 10,000 messages, from a log in memory. Each figure is the mean of 50 answers, in one run.

| Authors | Behind | Bytes before | Bytes after | Keeper's time before | After |
| --- | --- | --- | --- | --- | --- |
| 10 | 100 | 218 | 224 | 0.11 ms | 0.12 ms |
| 10 | 5,000 | 219 | 249 | 0.17 ms | 1.2 ms |
| 2,000 | 100 | 218 | 1,397 | 0.88 ms | 2.1 ms |
| 2,000 | 5,000 | 219 | 2,687 | 0.22 ms | 4.7 ms |

So a long backlog costs a keeper 7 to 20 times as much as the bare subtraction did, and a channel with many authors costs a phone 1 to 3 KB.

## What is left

- The notes of old heads are only in memory. After a keeper's restart, a summary of over 200 messages can miss a mention which that keeper logged over 512 entries before all that the member has, and which none of the first 200 cites.
  To find such heads again the keeper would have to read its whole log after each start. `TestASummaryListsAnEarlyMentionAfterItsKeepersHaveRestarted` is an expected failure.
- A member stops after 16,384 low messages that it lacks. The count is then too low, and the summary says that there may be more mentions.
- Beside keepers of the last release the count is still their estimate, except that it is 0 if the member has all their heads.
