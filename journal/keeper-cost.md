# What do a wake, a message and a restart cost a keeper?

**The target:** one keeper on 8 cores, with 6,000 channels, serves 5,000 cold wakes a second with a p99 under 50 ms while it stores 2,000 messages a second, and restarts in 2 s.
**It is not shown, and the restart misses.** All figures here are of real processes on three cores, which held three servers *and* the load, on a machine with a load average of 25 to 105.
They say what costs most, and not what 8 quiet cores would do.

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

## With 6,000 channels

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
- A message costs over 1 ms, and in a profile 0.5 ms of that was under the node's mutex: system calls for packets, the append, and reopening the log. At that price 2,000 a second would fill the mutex. That is the next thing to work on.
- Past its capacity the run collapsed, and did not level off. I have not found out whether the keeper or the load is at fault.
- In samples of a start, nearly all the time went on syncing and opening the channels' files. Comparing with the siblings did not show.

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

A few sends hung while a keeper was down. The load never asked again when its two receipts had different views, as they do across a fence. None has hung since it does.
