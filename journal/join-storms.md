# Why did 9,810 of 400,000 phones never finish joining?

**The problem.** In [the real run of the whole](joining-through-keepers.md#400000-phones-on-30-keepers), a typical join took 13 s and 9,810 phones were counted as unfinished. Keepers made 8.1 full handshakes for each phone, where 4.5 were needed.

## The 9,810

We matched each phone's record with its machine and its schedule.

- **All were on 17 of the 224 machines.** The two that we looked at lost about 70% of their CPU time to their hosts while phones joined, and their packets waited 2 to 13 s.
- **Such a phone could not finish a handshake.** It took each late timer for a freeze, and dropped the hello whose welcome lay in its socket. [That bug](bugs/a-late-phone-never-finishes-a-handshake.md) is fixed.
  We have no count of such freezes from that run. The link rests on those waits, and on the same effect in a test and in real processes.
- **The lab then miscounted.** It watched for the end of a join only in a phone's first process. Of the 9,810, 6,505 were ended as they fell asleep, and 2,946 more were killed. The lab now goes on watching after a restart.
  The other 359 were sleepers that woke into the jam of the last phase, where others like them were still finishing in the last 20 s. Every phone that stayed awake and was not killed finished.
- By the run's tally, 9,519 of the 9,810 had every message of their channels at the end, leaving the busy channel aside.

## The rig

The simulator charges a keeper too little to show a storm. With 4,000 phones and 30 keepers it made 4.8 full handshakes for each phone, for 4.7 pairs of a phone and a keeper. So a join that is not late wastes none.
In its first 40 s a phone sent its keepers about 120 packets: 75 in sessions, of which many are pings, 9 hellos and knocks, 11 reports on streams, and 19 on links.

The storm needs real processes. We used [the rig with slowed keepers](waiting-in-line.md#the-rig), at the multiple 80. 2,000 phones joined 32 channels within 30 s, on six keepers and four cores that other work shared.
Its median join was 20 s. We ran each build twice, alternately. The load from other work varied.

| For each phone | Before | After |
| --- | --- | --- |
| Joins that ended through the keepers alone, of 1.55 | 0.21, 0.20 | 0.94, 0.94 |
| Packets that it sent to anybody | 301, 304 | 182, 192 |
| Hellos that it made | 11.6, 11.3 | 6.0, 6.5 |
| Full handshakes at keepers | 3.8, 3.8 | 3.5, 3.7 |
| Packets that keepers read | 116, 116 | 112, 112 |
| A join's median, s | 20.7, 20.4 | 12.6, 13.1 |
| **Its p90 and p99, s** | 29 and 40, 27 and 37 | **32 and 45, 31 and 43** |

In the first run after the changes, 20 of 3,106 joins had not ended when it was stopped at 60 s. An earlier build, whose newcomers waited but which lacked the fix for late phones, was starved by other work from 20 s on.
It left 2,162 joins unfinished, which is how we found that bug.

**The phones gain, the keepers hardly do, and the slowest joins are 3 to 6 s slower.** A newcomer that linked after 10 s could end its join through neighbours, while it now waits for its turn.
We chose that because the phones' machines were the ones that collapsed. What the keepers saved in links they spent on the newcomers' reads.

## The changes

| Change | What it gained by itself |
| --- | --- |
| A phone that is late again and again keeps its sessions | In a test, a phone that runs once in 3 s got its message, where it had begun 42 handshakes in vain. See also the run below. |
| A newcomer waits for up to a minute while its keepers say "busy" or it is late itself, unless it has a message to send | Nearly all of the table above. One run with only this change and the first gave 0.94 joins through keepers, 173 packets, and 8.8, 29 and 40 s, with one join left at 60 s. |
| A caller in line makes a new hello only for a call that can go in one | Hellos made after a wait in line fell from 1.2 to 0.6 for each phone. In all hellos, and in the times, that is lost in the noise. |
| [Tickets are stored](session-resumption.md#tickets-outlive-the-app) | Nothing for a first join. In later wakes, full handshakes fell from 3.5 to 0.13 for each phone. |

For a starved machine, we stopped the process of 500 phones for 3 s of every 3.2, twelve times, with keepers at full speed. Full handshakes fell from 10.1 to 6.0 for each phone, where 4.0 were needed (one run each, with all the changes).
Hardly any join ended during those 38 s in either build. Afterwards the last ended within 5 s, against 10 s.

## Why seats were not ready

The lab's slices took 4 to 20 s to set up after the run's start time. So each keeper started along with the first phones, and some started after them. A keeper that starts does not count for a channel until it has compared that with its siblings.
A few seconds later those had over 400 channels. The slowest keeper began 16 s late, and had about 500 comparisons or debts open for a minute, while its commits took up to 0.7 s.

Only those channels were barred there, and the status calls a seat unready while any one is. We did not find out why that took so long. A comparison also waits until the channel's subscriptions are on disk, and a fifth of the small channels' sleepers were subscribing.
The rig did not show it, since its keepers start first and its disk is in memory. Nothing is changed here. A fleet should be running before a launch.

## What we did not do

| Idea | Why not |
| --- | --- |
| Ask two seats, and the third only if one is slow | Not built. Under overload the first two answers already cancel the third call, and two chosen seats are slower than the best two of three. |
| Do not count `Opening` as a no | Under one answer in 30 phones was a refusal of any kind in the rig. |
| Keep newcomers of small channels from dialling busy keepers | Not built. Links are still about 20 of the 112 packets that keepers read. |

Our wrong guess was that the line wasted handshakes. In the rig, full handshakes were within 10% of the pairs unless the phones themselves were late. The rig's channels had no mirrors,
so it says nothing of the handshakes of followers that move from one mirror to the next.
