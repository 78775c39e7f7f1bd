# How does a keeper use all its cores?

**The problem.** A keeper of aa13b6f9 did everything but handshakes and signatures under one mutex. Profiles showed that 70% of a wake was the handshake, and that most of
the rest, about 130 µs, held the mutex. And 32 phones that fetched backlogs stopped nearly all wakes, since their acknowledgements outranked hellos.

**The choice.** A front for each core, a board of answers to looks, and [resumption tickets](session-resumption.md). [docs/fronts.md](../docs/fronts.md) describes them.

## What each change gains

Real, by `skein-bench keeper` with loads of 2 s, on a quiet 32-core EPYC. The keeper has 4 cores and 6,000 channels, in memory. Three runs, with the builds in turn.
A load is offered above the capacity, and the figure is what ended within it.

| Wakes a second | Runs | Cores | Gain |
| --- | --- | --- | --- |
| aa13b6f9 | 8,766; 7,960; 8,086 | 3.9 | |
| Tickets alone | 13,656; 13,680; 11,351 | 1.6 | 1.7 times. The mutex binds. |
| Fronts and the board alone, with full handshakes | 7,582; 7,979; 9,005 | 3.95 | None. The arithmetic binds. |
| Both | 62,657; 57,730; 59,106 | 3.9 | **7.3 times** |

| 32 phones read backlogs of single messages | aa13b6f9 | Fronts, and the feed |
| --- | --- | --- |
| Thousands of messages a second | 197; 146; 161 | 2,126; 1,764; 1,869 |
| Beside them, 4,000 wakes and 500 messages a second: wakes that ended in the 2 s | 71; 420; 8 a second | All |
| Those wakes' p99 | 2.9; 2.5; 2.9 s | 4.7; 4.6; 4.7 ms |
| The same with 25,000 wakes and 2,000 messages | | 24; **55; 331** ms, and the backlogs fall to 260; 724; 423 |

The backlog's gain is that of the feed, the fronts and GSO together. Earlier trials on aa13b6f9 measured the parts: 4.5 times from sending stored bytes without parsing them,
1.3 to 1.8 from the fronts, and 1.3 from GSO. The same trials found 1.1 times the wakes from tickets, 0.9 from fronts and 7.6 from both.

**The roofline.** A resumed wake takes 65 µs of a core. In a profile, 24% of that is system calls for two hellos and two welcomes, 14% the ticket and the keys, and 22% the 15 looks, half of it their HMACs.
Another 13% is under the engine's lock, for the notes that tell the pusher of each look. That would bind at about 120,000 wakes a second. A backlog's message takes 1.45 µs, of which 0.4 is under the lock, where the log is read.

**NATS JetStream,** unsynced and on 4 cores, in other runs of the same tool: 984, 1,949 and 2,322 wakes a second when offered 8,000, which is far past its capacity; backlogs of 276, 288 and 335 thousand;
and a p99 of 1.7 to 2.1 s for the 4,000 wakes beside backlogs. The host was short of CPU in the first two of those runs, and in the first two of these:

- **One core** serves backlogs of 806, 591 and 810 thousand, so four give 2.3 times as much. Offered 20,000 wakes it ends only 8,426, 4,760 and 6,473, though it has served 12,000 when offered that many. I did not find out why.
- **With 15% loss each way** and 2,000 channels, backlogs reach 1,279, 1,735 and 1,945 thousand, against 121, 139 and 196. 20,000 wakes beside 2,000 messages have a p99 of 171, 169 and 46 ms, and one of all 120,000 failed.

Owned channels and pushes are not measured.

## The board

| Option | Why not |
| --- | --- |
| A cache that fills on a miss, and expires soon | A wake asks about 15 channels, so most wakes would have a miss, and wait for the engine after all. |
| Withdraw a post at each input, and post again at the next look | The busiest channels are in nearly every wake, and would be withdrawn most often. |
| Post before each receipt, as the earlier trial did | Every place that says something about the log would have to remember that: receipts on links, reports to siblings, pushes. |
| **Post at the end of each step, and hold back all of the step's output until then** | Chosen. One rule in the driver covers every kind of output. |

- **I first kept the views apart from the posts,** so that a change of view would replace one table. But a reader could then pair the old view with heads that damage had just cut. Each post now names its view.
- **Posting has side effects.** Asking whether a channel is full can move it to another pass, which touches the channel. My first version posted after the list of touched channels had been worked through, lost that touch, and two tests of passes hung.
- **Owned channels.** A front cannot read the roles, so the post has a set of the keys that the engine has admitted. Emptying that set at each new record would have emptied it at each join. A join takes no role away, so only other records do.
  The set costs memory for each member that has looked, which I have not measured.
- **The simulator compares each answer of the board with the desk's,** and panics on a difference. In 250 drawn seeds with keepers, 100 of them with owned channels, it found none.

## What went wrong with the fronts

- **Wakes beside backlogs had a median of 10 ms** on two cores. While all cores are busy, the Go runtime polls the network only every 10 ms, so a front's reader slept while its other goroutine sent backlogs.
  A turn now ends after 128 packets of streams, and each turn polls the socket itself. The median fell to 1.8 ms and the p99 from 47 to 27 ms (one run each, on a busy machine).
- **A welcome left without the answers that the engine owed,** which costs a second round trip. It now waits up to 50 ms for them.
- **`SO_REUSEPORT` lets a second keeper bind the same port,** and take half of the packets. So the first socket is bound without it, and gets the option afterwards.
- **Two copies of a packet must not be one GSO message.** They exist so that one may be lost, and a queue in the same host would drop them together. Only runs of four or more are joined.
- **A full batch from the socket is no sign of overload.** Backlogs' requests can keep it full. The front asks the kernel how old the last packet is.

## Memory

A burst costs more memory than before, because the keeper now takes all those sessions: 1.6 to 2.1 GB after 160,000 wakes in 2 s, on top of as many from just before. A keeper of aa13b6f9 had 0.5 GB after 28,000.
The table of 262,144 sessions bounds it. The keeper now returns free memory once it has made no garbage collection for 30 s: in one run it went from 75 MB to 440 MB with 50,000 wakes, and back to 92 MB within about a minute.

## The restart, which is not solved

[A later entry](keeper-restart.md) opens channels on demand.

A keeper with 6,000 channels is ready 1.9 to 2.2 s after a kill in memory, against 2.1 to 2.6 s before, and after 3.0 to 3.8 s on a disk, against 3.6 to 4.9. The target is 1 s. Samples of one start of 1.9 s:

| Step | Seconds |
| --- | --- |
| Syncing the volume, which was quiet | 0.1 |
| Reading the journal, and syncing the files that it names | 0.5 |
| Opening the stores, on all cores | 0.4 |
| Building each channel, on one core. Half of that reads four more small files. | 0.6 |
| Comparing with the siblings | 0.3 |

Opening channels on demand needs more than laziness. A keeper counts only after it has compared the heads of every channel with its siblings, and `/healthz` waits for the state of each one's pushes.
So it needs one file with all the heads and digests, which the commits keep true. The sync of the volume cannot simply go either: a folder that was just restored may be only in the system's cache.
