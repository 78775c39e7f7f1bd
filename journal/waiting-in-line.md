# How does a keeper serve a crowd that wakes at once?

A keeper that falls behind now [has phones wait in line](../docs/fronts.md#waiting-in-line), and has the sessions that stand back off.
In [real runs of 57,000 phones](real-machines-with-the-feed.md), the waking of all sleepers had taken 150 s, and then took 36 s, of which the wakes themselves are spread over 30.
That later run also had a front for each core, a fourth keeper and fewer links, so the gain is not this change's alone.

## The rig

The simulator had missed this collapse, so these figures are from real processes. Each is from **one run** on a shared machine.

2,400 phones in 38 kept channels ran on five cores, at 10 to 20% loss. Nine in ten slept, and then woke for good. A private build had each of the three keepers sleep for a multiple
of what its work costs: 5 µs for a packet in, 8 µs for one out, 125 µs for a full handshake on another core, and 15 µs of the engine's for a call. A multiple of 24 loads it as 57,000 phones
load one front. Its socket and uplink were cut to match. A *wake* below is one channel's, and ends with its look.

## What a wake costs

The least is three hellos and three welcomes, one read with its cells and a few reports, and one watch. That is about 15 packets in, and 10 out beside the 14 cells of the mean backlog.

| Packets for each wake, at all three keepers, with the multiple 24 and all waking within 10 s | Before | With the line | With all of this file |
| --- | --- | --- | --- |
| Calls, repeats and acknowledgements | 149 | 16 | 10 |
| Hellos and knocks | 30 | 10 | 6 |
| Reports on streams | 30 | 11 | 10 |
| Probes for a tunnel, and inquiries for a list | 34 | 1.4 | 0.2 |
| Links | about 35 | 10 | 4 |
| **All that were sent to keepers** | **278** | **49** | **30** |
| Of those, dropped by the socket | 197 | 2 | 1.7 |
| Packets out | 119 | 42 | 29 |
| Wakes left after 20 s | 783 | 0 | 0 |
| A wake's p50 / p99, s | 455 were unfinished after 40 s | 5.0 / 11.3 | 1.9 / 5.7 |

The last column's build also had other people's changes to links and to the engine, and its run ended sooner, which leaves out some idle traffic.
A later build, on a busier machine, took 36 packets in and 3.5 / 11.7 s, with no wake left after 20 s. Two runs on that machine began before the phones had joined. Those had 124 wakes left after 40 s (1,274 before the line), and 1,251 after 28 s.

So the work itself was small, and nine packets in ten came from lateness. A late answer was repeated ten times in a second, and then its session was replaced. The phone took the keeper for dead,
so it linked, probed for a tunnel and asked for a later list. It also asked the one keeper that had answered eight times more.

## The line

| Option | Why not, or why |
| --- | --- |
| Drop most hellos while behind, as before | A phone cannot tell that from a dead keeper, and sends more. |
| Number the callers, or book each a time | Not built. A booking rests on the rate at that moment, which is least known just when a storm begins. |
| **A token bucket, which a caller may empty further the longer it has waited** | The keeper stores nothing, never idles while somebody knocks, and one rule ranks sends, `Sync` and age. |

The order is only roughly first come, first served, since a caller comes back up to 10 s after its turn. In the model of `crowd_test.go`, at five times the capacity, sends and `Sync` took about 0.3 s and other wakes 5 to 20.

That model has 1,000 phones and handshakes that need 22 s. Looks that had ended after about 30 s:

| Design | Looks |
| --- | --- |
| Hellos are dropped | 866 |
| The handshakes' delay cuts the bucket's rate, and the first pause is 2 s | About 550 |
| Their line is a second bucket, measured by the age of its head, and the first pause is 4 s | About 950. But that age lags, so the line swung between empty and 1.5 s, and sends took 1.6 s. |
| **The same, measured by its length** | Not counted at 30 s. Sends took 0.3 s. |

## Further causes

Each was found by counting packets and calls by kind.

| Cause | Cure | Gain |
| --- | --- | --- |
| At eight times the capacity most knocks are dropped, so phones never heard "busy". | One keeper's "busy" explains the others' silence. | With the multiple 60, links for want of keepers fell from 2,095 to 459, and probes from 29 a wake to 6. Together with the next row but one. |
| "This keeper lags" is part of a channel's summons. Each time it came or went, all watchers of quiet channels were answered, which made it lag. | A silent channel never says so. | With the multiple 60, such answers fell from 21,676 to 406. All wakes ended by 60 s, where 839 were left after 70. |
| The engine took two items of backlogs in a step, and each read needed three: its request, its call for more, and its end. In a real run those waited for 0.5 to 4 s once links made the steps longer. | The two cheap ones have their own class, and backlogs get what other calls leave. | Not measured singly. The rig does not charge for steps. |
| A refused reader asked three keepers every 0.3 to 1.5 s for ever, and `Sync` had lost its priority. | Long reads are ranked like sessions, and pauses grow. | A phone that has waited a minute sends 49 packets in 10 s (a unit test). |
| With sends going on, the sessions that stood overloaded the keeper alone. It then lost its siblings' packets, and ended all watches. | A strained keeper says so, and both ends drop spares and parity. | See below. |

These runs had the multiple 30, sends throughout, and all keepers deaf for 4 s after the crowd had woken:

| | The line alone | Both ends back off | Phones also do not link, and look less often |
| --- | --- | --- | --- |
| A wake's p90, s | 46 | 15 | 15 |
| Links for want of keepers | 1,206 | 1,070 | 266 |
| Wait p99 in the four kinds of channel, s | 18 to 32 | 8 to 12 | 4 to 9 |
| Confirmation p99, s | 3 to 10 | 2 to 12 | 2 to 9 |

## The limit cost a keeper its best rate

A keeper on one core served 23,000 wakes a second with tickets, of 24,000 offered. With the first limit it served 9,000.

- Stalls of the garbage collector cut the rate again and again, and it grew back by only 3% a period. Now a stall cuts nothing, and an idle front raises the rate faster. That gave 11,000.
- Such a wake ends with its welcome. By the keeper's CPU use it costs about 42 µs, and a refusal about 23. So refusing half of them saves little, and they come back. Tickets now pass while most sessions are that brief.
  Of 32,000 offered, that gave 20,000 against 25,000 with no limit.
- Beside 2,000 messages a second and 32 long reads, the p99 of 25,000 wakes a second was 3.6 to 3.9 s in two runs of three, against at most 0.3 s before. Brief sessions were then told by the packets of all young ones,
  which the reads outweighed. They are now told by the share of wakes that go on. In three alternating runs of another series that gave 35, 44 and 50 ms, against 42, 155 and 275. The seconds did not recur in it.

## With 30 keepers the last wake still jammed

The run of 400,000 had the line, but not the backing off of standing sessions. From 20 s after the first wakers, nearly every keeper took its two siblings for silent, for over two minutes.
A keeper that hears no sibling ends each watch after a second. So its phones looked again and again, about 6,000 times a second, and then linked.

**Each keeper was silent only to its two siblings.** The 27 others, whose reports are one packet long, still heard it. So neither the network nor the engine had failed. A sibling has one poll out at a time, and its report
has up to 64 KB of changes, beside any bundles. Calls had a window that shrinks with delay and loss, down to three packets, though reads between keepers already had a floor.

| Modelled: 40 KB each way, after the round trip has grown from 0.1 to 0.9 s | No floor | A floor of 64 packets |
| --- | --- | --- |
| No loss | 0.9 to 4 s | 0.9 s |
| 5% loss | 10 to 18 s | 0.8 to 3 s |
| 30% loss | Up to 75 s | 5 to 12 s |

Calls between keepers now have that floor. Their sessions' packets also no longer wait in one queue with those of their links, which only siblings have.

**This may not be the cause, and neither change has run at that size.** The profiles show little traffic between siblings, and some were silent though they owed each other nothing, so their reports were probably short.
A poll has no timeout, so one that hung would look the same. [A search for such a hang](siblings-fall-silent.md) found none. A timeout that doubles would guard against it, and is not built.

The run recorded neither the keepers' round trips nor the length of their reports. A keeper's status now describes its sessions with silent keepers (`silent_sessions`). A next run should also record the waits of the inbox's first two classes and of the outbox.
If those exceed 0.5 s, the keeper also refuses all backlogs, which would explain why it sent only 120 to 170 Mbit/s. The loop of watches is unchanged: a keeper that is late could hold them longer, since a sibling's silence then proves little.

## Limits

- With all phones waking within 1 s, at the multiple 24, 96% of the wakes had ended after 10 s. With the multiple 60 and 5 s, the first 15 s were lost: hellos alone filled the socket. It then drained by 60 s, where the packets need about 38.
- When all three keepers restarted under standing sessions, the wait's p99 was 12 to 18 s. A follower finds out at its next ping, and a keeper with 15,000 sessions asks for one only every 15 s.
  A keeper cannot say that it has forgotten a session, since it answers no stranger.
- A full socket drops the siblings' packets like any others. A keeper that then hears no sibling ends all watches at once. A socket of their own would prevent that.
- The simulator's keepers limit no sessions, so drawn seeds cover knocks but not the line.
- Phones of earlier releases do not wait in line. A new phone's second hello is lost on an earlier keeper, so its wake there takes a second try more often.

## Pushes

A real run had a p99 of 1.9 s for pushes, and we suspected the takeover from a dead keeper. It is not that. Simulated, with the same death and lost disk, 1,177 pushes had a p99 of 645 ms, and none near either fault was slow.
The figure counts from when the send was due, so it holds the confirmation, whose p99 was 1.3 s in that run. By the code, a sleeper whose watch still stands adds 0.5 s. A message that follows another within about 0.1 s waits 2 s for the next push, though the first is already waking the phone.
