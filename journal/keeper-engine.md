# Should a keeper have an engine for each core?

**The problem.** One engine under one lock does all of a keeper's work but looks, sessions and stored bytes. A keeper kept 11,000 to 13,000 messages a second on any number of cores,
and [the target](keeper-messages.md) is 21,000 on four. The same engine serves joins, reads and links when a crowd wakes.

**The choice.** It stays one engine, and work was taken off it. That gave about 1.5 times the messages. **The target is still missed,** and the lock is still what binds.

## Where the time goes

Two real runs of 57,000 phones gave profiles of their keepers. In the first, each keeper had one front, and the engine was not the limit: it ran for 35% of the time, and the
machines were 85 to 97% busy while phones joined or woke, half of it in the kernel. In the second, with a front for each of six cores, the machines were half idle and the engine's queue reached 350 ms.

| Share of the time under the lock, in the second run | Joining | Waking | Now |
| --- | --- | --- | --- |
| Sweeps through all of a channel's streams, with their supply | 11% | 14% | Only when the log has grown or a note is due, and at most every 100 ms otherwise |
| The arithmetic of links' hellos | 7% | 6% | A job |
| A round trip's median, for each summons | 4% | 4% | Only in a busy channel |
| The rest of the mesh, with what links bring | 30% | 26% | As it was |
| Reading the log for backlogs | Under 1% | 7% | As it was |

Those changes were not timed in such a run. The shares are what they can gain at most.

In `skein-bench keeper` a message took 78 µs under the lock and 225 µs in all, at 4,000 a second on shared cores:

| Part | µs | Under the lock |
| --- | --- | --- |
| Its signature, ID and proof | 49 | |
| Packets and sessions | 41 | |
| Writing its log, its mark and the journal, and syncing files later | 31 | |
| The Go scheduler and the collector | 23 | |
| Taking the deposit | 24 | Yes |
| Beginning and ending its commit, and posting to the board | 24 | Yes |
| Two siblings' polls, and their reports | 12 | Yes |
| Timers, reviews and the rest | 18 | Yes |

Under the lock the profile is flat. The dearest function has 3% of it, and a getter such as `Size` takes over 1 µs. So the time goes to cache misses: a channel has 30 KB in about thirty objects,
and one message visited them nine times.

## The limit

A batched signature and a message's packets take about 42 µs, so four cores could keep 95,000 a second. With all of today's work, about 175 µs at capacity, they could keep 23,000.
The lock is held for about 55 µs, at most 85% of the time, which allows 15,500. So a perfect split of the engine would gain 1.5 times on four cores. One core keeps 4,900 to 6,400, which gives the same bound.

## The options

| Option | Verdict |
| --- | --- |
| An engine for each core, each with its own mesh | Impossible beside old phones. A phone keeps one record for each address, sums up all its links to that address in each nod, and takes a second instance there for a restart. |
| Those engines around one mesh | Not built. The mesh calls into channels, and channels into the mesh and the pacer, on every packet. So links, which are most of a crowd's cost, would stay under one lock. The largest channel would stay on one core too. |
| One engine that spreads deposits and the ends of commits over the cores, for channels with no link | Not built. It covers 60% of the lock in the benchmark, and almost none in a real crowd. A channel's code reaches about twenty objects that all channels share, and each missed one would be a data race. |
| **Fewer visits to a channel, and less work under the lock** | Chosen |

An operator with many cores can run several keepers on one machine, which divides the shards with nothing shared.

## What each change gains

Real. Only the whole was timed three times on quiet cores. The rest are shares of profiles, or runs on a busy machine.

| Change | Gain |
| --- | --- |
| A channel with no link sets no timers for summaries | Each message had woken its channel about once more, to tell nobody. Timers fell from 8.7 µs a message to 1.7. |
| Huge pages for the heap | On one core at 3,000 messages a second: 0.51, 0.58, 0.62, 0.63, 0.63 and 0.77 cores, against 0.62, 0.63, 0.65, 0.68, 0.69 and 0.73. Past its capacity on four cores no gain showed (one run). |
| A small batch of signatures waits until 1 ms after the last | Single checks of deposits had been 28% of the time for signatures, and left the profile. |
| The engine's goroutine yields less | It had spent 7 to 38% of its time in yields. Afterwards samples showed 10 to 40%, so the gain is not proved. |
| A large commit's writes run on up to 8 goroutines | Not timed apart. They had taken 18 µs a message on one. |

## Housekeeping leaves the commit

- **The journal's syncs.** Each generation owes a sync to every log and note that it names. On a disk, at 12,000 messages a second, a keeper's commits spent 74% of their time on the journal and those syncs.
  With the syncs on a goroutine of their own that is 11%. The p99 was 391 ms at 12,000 before, and 128 ms at 14,000 after (one run each). A commit still waits for them when the journal has no room, or before it deletes files.
- **Merges of the index of posts** run as jobs, on phones too. A store with a step under way counts as frozen, as during a backup, so nothing changes the indexes that it reads. I did not time a send beside a merge.
  Sealing a segment, the tables of idempotency keys and a channel's own trim still share its commit.

## The start

For each channel that it opened, the journal went through every file that it might have to make. That was 1.3 s of a start's 5 s of CPU. A status also added up all channels' sizes, for 7 ms under the lock.
Without those, and with three jobs in place of two, a keeper with one message in each channel is ready after 1.7 to 1.95 s. What is left is 0.3 s before it opens anything, 0.7 s of building
channels under the lock, and its siblings' polls. The target of 1 s needs a stored list of heads, or channels that are cheaper to build.

## What I guessed wrongly, and what is left

- I expected the engine to be the limit in the first run of 57,000 phones. It was the single front.
- I expected 21,000 from huge pages and trimming alone, since one core spent only 45 µs under the lock. On four cores the same work takes longer, probably because the channel's lines move between the cores' caches.
- Cloudflare's X25519 takes 26 µs on amd64, against our library's 41. That would save 4% of a keeper's CPU while a crowd joins, and none under the lock. I did not add the dependency.
- The sessions' heap of timers follows a pointer for each comparison, which is 2% of the CPU.
