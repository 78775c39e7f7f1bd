# How does a commit take one sync, and stay as safe as with two?

**The problem.** A commit synced the log and the outbox, and then [the notes](notes-are-synced.md) that show a later loss. On slow flash that stopped the main job:
`old-flash` refused 1,046 sends and never settled, and `slow-disk` had a p99 of 1,937 ms against a target of 1,000. A commit over many channels made up to four syncs for each.
All figures are simulated unless marked real.

**The design** is in [docs/storage.md](../docs/storage.md#commits). The node has one journal of physical writes: file, offset and bytes. So a replay needs nothing of the store, and the store's recovery runs unchanged after it.
The journal is also the file system that the store sees. A rename or a cut of a file that a replay would write to first cancels its entries, so safety does not rest on our having listed every such place.

## What each step gained

p99 in ms, on seed 1. Each row includes those above it.

| | `old-flash` | `slow-disk` |
| --- | --- | --- |
| Two rounds of syncs | Endless | 1,937 |
| The journal, for commits that only append | 1,126-1,462 | 1,262-1,286 |
| It also makes new files and first notes; the outbox is rewritten at 1 MiB in place of 128 KiB | 1,176 | 1,327 |
| One chore beside a commit, a quicker turn to a larger zone, and no write of the roll inside a first send | 780 | 895 |
| Oracle: no commit costs over 1.5 syncs | 748 | 870 |
| Oracle: every commit costs one | 649 | 739 |

The second row is two builds that differed in how a zone grows. The third row took the median second of `slow-disk` from about 1,000 to 790, but the whole run's p99 lay in its first three seconds, which the fourth row mended.
Its three changes were not measured apart. On fresh seeds 38101 to 38103 the result is 905, 889 and 838, and 940, 891 and 926.

A rewrite of the outbox still costs two commits of three syncs or more. It is now eight times rarer, and so falls outside most runs of a minute. The rest of the gap to the oracle needs chores that run outside commits.

## Options that were argued, and not built

| Option | Why not |
| --- | --- |
| A journal that grows by appends | One that damage has cut short looks like one whose last commit never ended. A fixed size shows the cut. |
| One ring | It cannot grow without being emptied, which costs several slow commits just as a load begins. Of two files, the idle one can be replaced. |
| Zeros written beforehand | They double the flash of a short session. The files are sparse, and a commit that finds no room does without. |
| Telling a replaced file by the sum of its earlier bytes | Two versions of the outbox can share any prefix. |
| Emptying the journal when the node is idle | A quiet chat would make four syncs a message, in place of two. |
| Skipping the replay within one boot | A volume can be unmounted, or drop a write, without a reboot. |
| Emptying it for a backup or a trim | A backup reads through the journal, so it lacks nothing. A trim zeroes only its own channel's bytes, and a server does not sync thousands of files for it. |

## What the tests found

One test lists every subset of the sectors of every commit over three generations. One applies every cut, bad byte, bad page and run of zeros at the edges of the last entry after a power loss.
One draws failed operations, dropped writes, and crashes inside replays. With the stories, they found these wrong guesses:

- **A scrubbed entry looked torn,** so the older zone seemed to end early. Only the newest entry can be torn.
- **The first entry of a generation, torn, leaves a gap in the one that it overwrites.** That looked like damage after a plain power loss.
- **A note that was made, and whose folder failed to sync, passed for durable** at the next write. The old code had that too.
- **A killed run's deletion of the journal could be undone by a later power loss.** A start now syncs the folder first.
- **A replay took the name of a note for durable,** although a killed run had only just made it.
- **Removing a file needed a write,** so `Discard` failed on a disk that takes none.

## What it costs

On real processes it saves less CPU than the 13% that an earlier trial without a replay did. These are 20 members at 300 messages a second for 15 s, run in turn with the same build whose journal was switched off, on four cores of a very busy machine:

| Real | Without | With |
| --- | --- | --- |
| CPU, µs a delivery | 230, 214, 219 | 208, 210, 188 |
| Median wait, ms | 195, 191, 193 | 182, 187, 184 |
| p99, ms | 327, 296, 265 | 298, 295, 286 |
| Most memory, MB | 22.5-22.7 | 22.8 |

The simulator's disks keep references to the bundles in place of the journal's copies. Even so, `peak` at 400 members for 40 s took 877 MB in place of 679, or 0.5 MB more a member. Its p99 fell from 414 to 354 ms (one seed).

By arithmetic, live bytes reach the flash three times in place of once, and notes that keep changing no longer do. A batch over 128 KiB goes to its own file only.

A start now mends recent damage from the journal. That is good for users, but stories and cases that kill a node and damage its log no longer reached their subject. Their set-up now replays the journal first.

One sync cannot show everything. If power fails and a zone is then replaced by an older copy of itself, nothing says that later commits existed. Two rounds had the notes for that.

## Starts

With 256 channels or more, a start syncs the volume once on Linux, and no longer syncs each channel's files again. `BenchmarkManyChannels` has 6,000 channels.
Its start after a stop went from 8.7 to 2.4 s, and that of a fresh copy from 12.1 to 2.4 s (real, four cores, one run each, and the machine was busier for the first). That sync waits for other programs' writes too, and later runs beside heavy work took 4.3 to 5.4 s, and 4.1 to 6.9 s for the copy.

Such a node also makes its journal before the first commit, sized for one that covers every channel. With a smaller one the first burst did not fit, and the five commits until a larger was ready each synced thousands of files.
At 2,000 sends a second for 10 s, that took the median send from 4,448 to 278 ms, and the p99 from 6,334 to 1,355 ms (real, one run each, beside that heavy work). A node that grows to thousands of channels while it runs can still meet that stall.

## Redaction

An erased text can be longer than the text, so it cannot be written in place. A segment is copied instead, and the records that arrive meanwhile are added to the copy before it is renamed.
Closing the segment first would have been simpler, but a moderator who erases one message a second would leave hundreds of tiny segments for every read to search.
Five of 10,000 drawn seeds never finished a redaction, since its scan stopped at a damaged head that no read needs. It now mends that head.
The index is deleted durably before the rename, and a scan takes a segment's size from its own header, so the manifest may lag.

## Where the marker stands

It first stood beside the zones, so `rm journal*`, or a script that copies only the older files, took all three. The notes in `channels/` were then stale, with nothing to show it.
If the log was lost as well, a node believed `ID.sent` and wrote a follow-up before its confirmed question (`order/order_outlasts_loss_of_log_and_journal`). The marker now stands among the notes.
That also shows the loss of the zones alone after a power cut. The other cure, to doubt `ID.sent` whenever the outbox is gone, would not have, and would have made every such recovery wait for all members.
