# What do a wake, a message and a restart cost a keeper?

**The target:** one keeper on 8 cores, with 6,000 channels, serves 5,000 cold wakes a second with a p99 under 50 ms while it stores 2,000 messages a second, and restarts in 2 s.
**Two runs of three met the first part. The third failed, and the restart misses.**

`skein-lab wakes --duration 6s` on a quiet 32-core EPYC, on disk, with the keeper on 8 cores, its siblings on 8 and the load on 16. Three runs of each version, in turn:

| | First version | Now |
| --- | --- | --- |
| 5,000 wakes and 2,000 messages: failed, of 30,000 | 4,988; 16,883; 5,656 | 0; **2,287**; 0 |
| the wakes' p99 | 10 s | 13.1 ms; **10 s**; 25.6 ms |
| the keeper's cores, where none failed | | 3.0 to 3.2 |
| Wakes alone: p99, and cores | 10.4 to 49.9 ms, 2.4 to 2.6 | 7.7 to 8.7 ms, 2.2 to 2.4 |
| Messages alone: p99, and cores | 48 to 73 ms, 1.06 to 1.10 | 37 to 61 ms, 0.85 to 1.00 |
| Ready after a kill; after also missing 12,000 messages | | 2.4 to 2.8 s; 3.4 to 3.8 s |

In the run that failed, the virtual machine waited 44 CPU seconds for its host, against 0.5 in the others. "A keeper that loses its processor", below, repeats that.
All other figures here are of real processes on three to six cores, which held three servers *and* the load, on a machine with a load average of 25 to 145.

**The roofline.** A wake needs four X25519 multiplications of 45 µs, one from a table, and four packets: about 0.25 ms, or 32,000 a second on 8 cores. It takes 0.41 ms.
The node's one mutex binds sooner. A wake holds it for about 65 µs, and a message for about 110, so the target takes 55% of it. It took 110 and 255 µs, which is 106%.

## Siblings: a link for each channel, or one poll

The first keeper was an ordinary member with its siblings as neighbours. That needed no code for copying. But every start then shook hands twice for each channel, and a keeper that lacked
one message in a channel waited for that channel's link. With 2,000 channels, in memory, one run each:

| | Links | Polls carry up to 64 KiB a channel, joins go 16 to a commit, and channels take turns at seeking links |
| --- | --- | --- |
| Attach all | 13.6 s | 5.9 s |
| Ready after a kill | 1.1 s | 3.8 s |
| after missing 2,400 messages | 6.1 s | 3.8 s |
| after a wipe | 10.3 s | 6.5 s |

The three changes were not timed apart. The second run had an introducer and a busier machine, and I did not find out whether that explains its slower plain restart. In it, what was missed added no time, where it had added 5 s.
A channel's search for links cost about 5 ms, so 100 a second took half a core. It is now 40. Later, a keeper stopped spreading a deposit when its only neighbours are siblings, which get it from the author. That was not timed by itself.

## The first version, with 6,000 channels

`skein-lab wakes`, on disk, one run each. Wakes go to one keeper, and messages to all three. A channel's first search for links was still going on.

| Wakes and messages a second | Cores of that keeper | Wakes' p99 | Messages' p99 |
| --- | --- | --- | --- |
| 0, 0 | 0.05 to 0.13, and 210 to 226 MB | | |
| 400, 0 | 0.27 | 11 ms | |
| 1,000, 0 | 0.55 | 22 ms | |
| 0, 250 | 0.43 | | 18 ms |
| 0, 400 | 0.52 | | 136 ms |
| 400, 250 | 0.61 | 15 ms | 20 ms |
| 1,000, 400 | All three cores were used up | **Two in three failed** | 5.2 s |

| | |
| --- | --- |
| Attach all | 32 and 44 s |
| Ready after a kill; after also missing 1,250 messages | 3.9 s; 2.6 s |
| Ready after a wipe | 32 s |

- A further wake costs about 0.45 ms, so 5,000 would take 2.3 cores.
- A message costs over 1 ms, and in a profile 0.5 ms of that was under the node's mutex: system calls for packets, the append, and reopening the log. At that price 2,000 a second would fill the mutex.
- Past its capacity the run collapsed, and did not level off.
- In samples of a start, nearly all the time went on syncing and opening the channels' files. Comparing with the siblings did not show.

## Overload

**Wakes are not what fills a real keeper.** In a run of 8,400 phones on real machines, a keeper held its mutex for 65 of 245 s, and under a fifth of that was for sessions. The rest was for links, and 29% of all was the system call that sends.
With 54,400 phones that joined in 30 s, the three keepers collapsed. Each answered about 500,000 hellos, while its socket dropped the packets of standing sessions, whose callers then sent more hellos.

| Change | What it gains by itself |
| --- | --- |
| Package `triage`: reads and writes on goroutines of their own, with queues for visits, links and their hellos | 300 wakes a second beside 6,000 hellos of links: p99 from 3.7 to 5.8 s down to 22 to 26 ms, three runs each |
| Siblings and standing sessions first, and nothing new while answers cannot get out; at most 100 dials a second | Not timed apart. With keepers slowed to about 300 packets a second, the queues were empty 35 s after 600 phones had joined. Together with a longer back-off on phones, the storm of 54,400 drained. |
| A hello is turned away once a handshake has waited 0.1 s. Before, 2,048 could wait, which was nearly as long as their callers did. | 4,000 wakes a second at a keeper with one core: p50 from 2.5 to 0.9 s, and failures from 595 to 235 of 24,000, one run each |

A keeper that was stopped for 1.5 s under 2,500 wakes a second failed none, and the slowest took 4.1 s.

**Not solved:** when the busy channel of those 54,400 jammed, its keepers' mutexes were full again, with scans of all that was parked, and of all links at each tick.

### A keeper that loses its processor

To repeat the failed run, I gave a keeper one core and 1,200 wakes a second for 6 s, and stopped it for 75 ms of every 100 during 9 s. That is more than it can serve, so it must turn hellos away.
The result looked the same: a p99 of 10 s, and many wakes failed. Part of that was the benchmark's fault. Its looks were not marked urgent, so it retried as a phone does for a call that nobody waits for, with pauses that grow fourfold. A real wake's pauses double.

| The benchmark's wakes retry | Failed of 7,200, three runs each in turn, on a machine that grew busier |
| --- | --- |
| Like idle calls | 1,011; 1,787; 1,840 |
| Like a phone's wake, as now | 0; 213; 667 |

So the failures are wakes that a starved keeper had put off for over 10 s. Nothing in the keeper was changed for this.

### Packing with nobody to spread to

Once keepers packed the deposits of a channel that gets 25 a second, the benchmark's busiest channels were packed too, though no phone was linked. Each seat waited its turn, and the messages' p99 rose to over 300 ms.
I tried packing a channel that is not large only while a phone is linked. With 400 wakes and 1,500 messages a second, one run each, that p99 fell from 349 to 3.4 ms, and the keeper's cores from 0.49 to 0.41.
It is not in, since 60 visitors that wrote at once then left a log with 60 heads. Whether packing also causes the slow wakes under the full load is not known.

### More than one mutex

| Option | Why not |
| --- | --- |
| Several engines behind one port | A session spans channels, a batch of the mesh spans links, and a phone's mesh takes an address for one node. All three would need a router. Not built. |
| Several engines, each with a port | A wake shakes hands with each. That is the next row, with more code. |
| **Several keepers on a server** | It needed only that a change of the list keeps a shard's seats on different IP addresses. Not measured. One channel still gets one core. |

## What else was cut

| Change | Before | After |
| --- | --- | --- |
| A desk keeps its HMAC | 21 µs a wake, under the mutex | 9 |
| Workers last, and do not grow a new stack for each job | | Not timed apart |
| A channel with nobody to dial takes no turn in the mesh's dial queue. 6,000 had waited out 150 ms each, eight at a time. | Refill after a wipe: 70 to 71 s in memory, 60 of them for four long channels | 10 s |
| Siblings link only where that has a use. The fix above had shown what the search costs. | 0.32 cores for 150 s after a start | 0.06 to 0.09 |
| Channels are left at 40 a second, and deleted after all other disk work | Adding a keeper: 26 s, and the next list waited 25 s for the disk | 7 s. But draining one takes 142 s, where it took under 30. |

CIRCL's X25519 takes 31 µs against 45 on this processor. That is a seventh of a wake, none of it under the mutex, so I did not take on the module. A cache of each phone's static secret would save a ninth, for memory by the phone. It was not built.

## The restart

| Change, in memory | From the start until it answers |
| --- | --- |
| At first | 3.2 to 4.6 s until ready, on one core's worth of CPU |
| The journal no longer goes through all that it has replayed for each folder that is listed; channels open in 16 long runs | 2.1 to 2.4 s |
| A file is closed outside the mutex of all descriptors | 1.7 to 1.9 s |
| `GOGC` 200 and not 80 | 1.6 to 1.8 s, and ready after 1.6 to 1.8 s in two later runs |

I first blamed the growth of the kernel's table of descriptors, and then the number of threads. A dump of the goroutines showed the mutex.

On disk the journal adds the rest: about 0.5 s to read its 128 MB, 1.1 s to sync the thousands of files that it names, and 0.2 s to make it anew. Syncing 512 at a time and not 64 saved 0.04 to 0.45 s, but can take more descriptors than a phone has, so it is not in.
One `syncfs` would hide a file's write error from its `fsync`. What should work is to keep the replayed journal, and settle its files while serving.

A start syncs its whole volume. On one that other programs wrote much to, that took 9 and 58 s.

## Beside NATS JetStream

[bench/README.md](../bench/README.md#nats-jetstream) has the set-up. 300 channels; three runs of each, in turn, of 6 s with loss and 4 s without.

| | Keepers | NATS |
| --- | --- | --- |
| **15% loss each way, 90 ms, 200 a second** | | |
| A wake's p50 | 190 to 192 ms | 790 to 826 ms |
| A wake's p99 | 359 to 363 ms | 7.2 to 7.7 s |
| Wakes of 1,200 that failed within 10 s | 0 | 6 to 9 |
| A message's p99 | 204 to 274 ms | 1.5 to 1.9 s |
| **Loopback, CPU of all three servers** | | |
| 400 wakes a second | 0.63 to 0.78 cores | 0.81 to 0.92 |
| 500 messages a second | 1.33 to 1.72 cores | 0.75 to 0.93 |
| A message's p99 | 23 to 45 ms | 9 to 15 ms |

The aim was half the p99 of a wake, and twice the wakes a core. The p99 is a twentieth: TCP waits a second for a lost SYN, and a wake needs three round trips.
The second is missed, at 1.2 times, because a wake shakes hands with all three keepers and NATS with one replica. Asking the third only when one is slow would give about 1.8, at a cost in the tail; I have not tried it.
NATS stores a message for half the CPU. It checks no signature, and has one log.

Measured again after the changes above, on loopback and in memory, with 1,000 channels, three runs each in turn:

| CPU of all three servers | Keepers | NATS |
| --- | --- | --- |
| 800 wakes a second | 1.17 to 1.25 cores | 1.43 to 1.66 |
| their p99, on the crowded machine | 70 to 202 ms | 21 to 36 ms |
| 1,000 messages a second | 1.01 to 1.25 cores | 1.08 to 1.21 |

So a message now costs the same, and the wakes a core are 1.2 to 1.4 times NATS's: **still a miss.** The three handshakes' arithmetic alone is a third of what NATS spends on a wake.
With loss, as in the first table, a wake's p99 is now 359 to 383 ms against 7.1 to 7.6 s.

A few sends hung while a keeper was down. The load never asked again when its two receipts had different views, as they do across a fence. None has hung since it does.
