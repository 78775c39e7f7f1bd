# What limits the messages that a keeper stores, and what happens past that?

**The target** was three times the messages of aa13b6f9 on four cores. **It is missed.** The engine's one lock still binds. What did change is that housekeeping no longer stalls sends, and that an overloaded keeper refuses early.

[A later entry](keeper-messages.md) removes the loss near capacity that this one ends with.

## Housekeeping

**The problem.** One commit took every channel that had work. When a new retention limit expired 1,200 channels, with 19 syncs each, another channel's message waited 12 s.

| Option | Why not |
| --- | --- |
| A second commit that runs beside the first | It would end all waiting. But backups, the reserve of a full disk and the journal's scrubbing all rely on there being one commit at a time. |
| A few trimming channels in every commit | Every message would then wait for a trim, for as long as the expiry lasts. |
| **Small commits of its own, with a quarter of the time while others wait** | Chosen. A message waits for at most one, of 8 channels. |

`cases/load/retention_stalls_keepers.py`, real, with syncs of 5 ms: the slowest of 119 messages was kept in 0.3 s, where it had taken 12 s, and the folders had halved after 22 s (one run).
A channel's own message still shares a commit with that channel's trim. Phones keep their single queue.

The keeper also went through all its channels four times a second, and again for each status, which held its lock for 3 to 13% of idle time. It now reviews those that have had an input, those that are in trouble, and
those of a shard in which it has lost touch. The status still makes one cheap pass, to count the full ones. I did not measure this change by itself.

## Batches and spacing

Real, by `skein-bench keeper` on a quiet 32-core EPYC. Three keepers with 6,000 channels share one disk, and the measured one has 4 cores. Messages that were kept within the 2 s of the load, in three runs:

| Build | Offered | Kept a second |
| --- | --- | --- |
| aa13b6f9 | 9,000 | 5,052; 5,406; 7,252 |
| With batches and spacing | 9,000 | 6,456; 5,107; 8,962 |
| The same | 16,000 | 5,478; 4,987; 7,933 |
| without batches of signatures | 16,000 | 6,454; 6,390; 7,082 |
| without 2 ms between commits | 16,000 | 4,834; 3,656; 6,352 |
| With both | 28,000 | 2,172; 1,618; 2,934 |

These runs came before the last fix below. On four cores batches gain nothing, since the lock binds and not the signatures. On one core they do: 5,511 a second against 2,856, in memory, in one run on a busy machine.
An earlier trial found 3.8 times on one core with a disk. Spacing gains 13 to 36% here, and adds 1.5 ms to a message's median wait at a light load.

A message takes about 155 µs of a core. Of that, 40 are its signature and 55 to 70 are under the lock, spread thinly over parsing, the graph, the append, the commit, the board and the siblings' polls.
So one engine stops at about 14,000 a second. Four one-core processes reached 15,900 in the earlier trial. An engine for each core is the next step, and is not built.

## Overload

My first refusal made things worse. A front postponed every deposit once the oldest had waited 250 ms. Offered 12,000 a second, a fleet kept 2,452 to 4,516, where aa13b6f9, which only queues, kept 5,043 to 6,519. I found four causes, and did not time the cures apart:

1. **Each keeper refused other messages.** A message needs two keepers, and a keeper that lacks one message cannot log the next in that channel. Now all three refuse by the same rank, which a deposit takes from its channel.
2. **Waiting deposits were looked at quadratically.** Each had its own deadline, and each deadline had all of them looked up in the log. That was half of the engine's time in a jammed channel. aa13b6f9 has the same code.
3. **A queue was hidden.** Checked messages waited for the lock, where the front could not see them, so it went on admitting more.
4. **A fast flood filled the inbox before it had waited long.** A request that finds no room ends its session, whose calls then all come again. That is the likely cause of the last row above. The share that is refused now also follows how full the queue is.

The first runs also gave the busiest channel 8% of all messages, up to 1,400 a second, each citing up to 100 heads. The packer then fits only ten in a bundle, and that channel never drained.
The load now keeps each channel near the 300 a second that Skein is built for, for every build. The comparison in this section's first paragraph is from before that.

**Refusing from a wait of 50 ms was still too early.** My guess is that a short stall of the disk made a keeper refuse some deposits, and so lack what later ones cite. It now begins at 400 ms, and the queues hold four times as much. Kept a second, each pair in turn:

| Offered | aa13b6f9 | Refusing from 50 ms | aa13b6f9 | Refusing from 400 ms |
| --- | --- | --- | --- | --- |
| 9,000 | 6,735; 8,306; 7,934 | 5,874; 5,656; 6,618 | 8,952; 8,086; 8,838 | 7,174; 7,467; 8,984 |
| 14,000 | | | 6,505; 5,072; 6,278 | 6,900; 6,738; 7,502 |
| 16,000 | | 4,342; 4,904; 4,550 | | |

So near its capacity the new keeper was **8 to 20% slower than aa13b6f9 in two runs of three**, and takes 15% more CPU. Past it, it keeps 6 to 33% more, but its slowest messages wait longer, and 66 took over 10 s in one run.
NATS JetStream, which checks no signatures, kept 10,058, 12,892 and 39,666 a second with syncs, and 21,216, 38,898 and 39,837 without, of 40,000 offered to a server with 2 cores. The low figures are from a host that was short of CPU.
