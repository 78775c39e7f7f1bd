# What a node can still do while a disk call hangs

**Problem.** Reads, renames and long writes run under the node's one mutex. With one read held up by `strace`, a node gave
neither its status nor a page of another channel (`cases/disk_slow/node_answers_while_read_hangs.py`). An operator saw a timeout, and no cause.
[Giving such reads up](bugs/slow-sector-stalls-others.md) had been built before, and had done harm in four places.

Two changes answer it. Each has a test in `hung_test.go`, and a case on real nodes.

## The status does not wait for the mutex for good

Each step stores the time at which it took the mutex. A caller of `Status` that cannot get the mutex looks at that time every
half second. Once it is 10 s old, the caller takes the last status that was noted, with `DiskError` set.
The half second is for a process that was frozen in mid-step, whose stored time is old through no fault of the disk.

| Option | Why not, or why |
| --- | --- |
| A watchdog goroutine | It would wake an idle phone for nothing |
| Count 10 s from the first caller that waits | Costs a step nothing, but a health check with a timeout of 5 s that comes first gets no answer |
| Read the engine while its holder is in the disk call | The engine is in mid-step, and its status reads the store |
| A status with only `DiskError` | `Outbox` 0 tells an app that all is confirmed, and an `End` of 0 looks like a wipe |
| **The last status, with the sends and log entries since** | Chosen. `Outbox` then errs upwards only. |

Only the last was built. The HTTP status took the mutex five times for a channel, so the name, the bounds of the log and the
options moved into `Status`. That also makes them of one moment.

**Cost.** One atomic store a step. A call of `Status` took 0.35-0.43 µs at a80de10, and takes 0.47-0.59 µs.

## A page of history is fetched with the mutex free

The status alone left half of the case failing, and the read that most often meets a cold or bad sector is an app's paging.
So a reader asks the store which bytes its next batch needs, reads them by itself, and hands them in. The store takes a bundle from
them only if its checksum holds, and otherwise reads as before. So damage, faults and a log that changed meanwhile need no new rule.
A reader at the end of the log finds its messages in memory, and takes the mutex once, as it did.

| Option | Why not, or why |
| --- | --- |
| Touch the bytes first, and let the store read them from the system's cache | A slow sector that fails, or a volume with no cache, would be read twice, once under the mutex |
| Reads that fail rather than wait (`RWF_NOWAIT`) | Linux only, and the store would need a new kind of error |
| **Hand the bytes in** | Chosen |
| The same, with pooled buffers | Built. It helped one row of four, so it was left out: [the patch](stalled-node-pool.patch). |

Real, with a warm cache, in µs, three runs each in turn: `go -C apptest test ./httpapi -run - -bench 'History/.*/(all|after)/go' -benchtime 500ms`.
The machine's 32 AMD EPYC cores had a load of 30 to 45.

| | Under the mutex | Handed in | Pooled |
| --- | --- | --- | --- |
| 100 of 18,000 of 100 B | 125 / 112 / 168 | 209 / 194 / 261 | 223 / 275 / 276 |
| All of those | 19,000 / 17,700 / 26,100 | 20,000 / 20,800 / 24,900 | 18,300 / 25,700 / 27,900 |
| 100 of 1,000 of 64 KiB | 9,300 / 9,600 / 10,600 | 12,600 / 14,800 / 14,900 | 12,100 / 11,200 / 12,300 |
| All of those | 77,000 / 77,000 / 103,000 | 110,000 / 115,000 / 148,000 | 110,000 / 104,000 / 116,000 |

**Wrong guesses.** We expected a gain, since one read replaces many, and then blamed the allocation. What is left is that each
batch opens and closes the file; that was not profiled. Keeping it open would hold a trimmed file for as long as a reader stalls.
A backward page first asked whether its newest message was in memory, and so read the older ones under the mutex. The test found that.

## What still stalls the node

A lookup by ID, a read of an index, a read for a neighbour, the part of a batch that lies in a second segment, a rename and a long write.
The protocol makes most of those in the middle of a step. All channels then wait, and the status names the disk.

We tried the first of those the way that pages are read ([patch](patches/lookup-ahead.patch)). Beside a lookup that hung for 3 s, a send in another channel then took 1 ms (real nodes, a disk in memory, one run).
It was left out. It would pass the one test of this bug and leave the bug: the lookup's own read of the index still runs under the mutex, as do all the others in that list.
And the test of the status during a stall uses the same lookup to cause one, so it would need another trigger first.
