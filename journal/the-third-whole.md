# The third run of 400,000 phones

[The two earlier runs](real-machines-with-the-feed.md) never ended with every message delivered. This one has the product of 9e2eaa7a, which has the fixes for sick keepers and the [work at the limits](figures-at-the-limits.md).

## The questions

We wrote these down before borrowing a machine.

1. **Does every message arrive, and is every owed push made?**
2. **What sets the p99 of 913 ms?** We guessed that it is the machines whose hosts take their CPU time. The report now splits the waits by the author's machine, by the reader's, and by stolen time.

One machine holds about 6,000 phones, so neither can be answered here. The rehearsal has a question of its own: **do the changed feed and our scripts hold on a real network, with deep backlogs and a keeper whose disk stalls?**
The smallest cluster that gives a keeper as many phones as in the whole is a seventh. Its busy channel gets an `author_skew` of 1.2. A typical member then writes as seldom as in the whole, and falls as far behind.

## The sums

| For one machine of phones | Needed | There |
| --- | --- | --- |
| Phones | 400,020 on 229 machines, or 1,747 | |
| Open files | 11 a phone, or 19,200 | 20,000 |
| The phones' disk | 88 members of the busy channel at 37 MB, and 1 MB for each other phone, or 5 GB | 8 GB |
| The records' disk | 8.4 million deliveries at about 100 bytes, or 0.9 GB | 24 GB |
| Memory | Measured in the rehearsals | 32 GB |
| The judge | 155 s at most, by the last run | |

A cluster has at most 2,048 cores. That leaves 210 for 42 keepers of 500 Mbit/s, which have the scenario's 21 Gbit/s together. With the start and the judging, the whole should take about 1,100 s, or 620 of our 1,000 core-hours.

## Method

Every figure is real, and each run was made once. The machines are virtual, with an MTU of 1,500 bytes, and their network is a tunnel on their own cores. Their speeds differ by up to a factor of 2.
The lab was that of a0d6d209, around the product of 9e2eaa7a. Clocks were set against one machine. With over 256 machines a quiet link is taken down, so each machine sent each other one a packet every 5 s.

| Fault | The whole | The seventh |
| --- | --- | --- |
| Machines lose power | 7, at 53 s for 9 s | 1, at 58 s for 3 s |
| A keeper loses its disk | At 100 s | The same |
| The disk of the busy channel's packer stalls, by `fsfreeze`. The judge is not told. | At 130 s for 60 s | The same |
| Machines are paused | 7, at 160 s for 7 s | 1 |
| A keeper is killed | At 200 s for 30 s | The same |
| Machines are cut off | 14, at 243 s for 17 s | 2, at 248 s for 12 s |

## The rehearsals

**One machine's share ran out of file descriptors on our own machine, twice,** as the last sleepers woke. An awake phone kept nine files open, one more for each channel, and two for each channel that it had written to.
After the first failure the lab stopped keeping each phone's record open. The second failure was our scenario's fault: its small channels made nearly every phone an author, which the real one does not. So that rehearsal never reached its end.

The seventh has a machine's true share. It took 65 core-hours, and **kept every promise in its 271.7 million deliveries.** Its machines used up to 17,950 descriptors and 5.0 GB of disk. The busy channel's wait was 140 ms at p50 and 860 at p99.

## The whole: one phone fell behind

The run took 612 core-hours, of which the start took 117 and the judge 78. A machine used at most 18,016 descriptors, 3.3 GB of memory and 5.4 GB of disk.

**1,926,639,469 deliveries were made, and 12,846 were not. All of those were one phone's.** Every owed push was made, and every message was confirmed and kept. Nothing was duplicated, reordered, falsely confirmed, falsely synced or called missing, and no node crashed.

That phone was slow and not stuck: [its congestion window stayed at the least pace](bugs/window-stays-at-the-least-pace.md) after its machine had been cut off. That is fixed. The budget did not pay for the whole again, so **no run of this size has kept every promise.**

| | The second whole | The third | Target |
| --- | --- | --- | --- |
| Busy channel: wait, p50 / p99, ms | 141 / 913 | 178 / **780** | p99 of 400 |
| Its confirmation of a send that woke its author, p99, ms | 1,946 | **1,139** | 1,000 |
| Its share of the line in a long catch-up, p50 / p10 | 0.40 | 0.41 / 0.10 | p50 of 0.4 |
| Its share of live pairs | | 0.053 | 0.05 |
| Smallest channels: wait, p99, ms | 588 | 383 | 600 |
| Their confirmation, wake and push, p99, ms | 1,114; 883; 2,036 | 490; 596; **1,483** | 1,000; 1,200; 1,000 |
| CPU time that the hosts took from the phones' machines during the sending, % | 12 | 7 | |

The two runs differ in their machines and fleets as well as in the build. [The table of phases](where-the-time-goes.md#the-third-whole) says where the time went.

Two tails are not traced. Over 1% of the 4,342 looks at the busy channel ended because the phone fell asleep before it had caught up. The slowest push took 89 s, and one in a thousand took over 9 s. By reading, the figure for pushes also counts messages whose author was killed or cut off, which may explain that.

## What sets the p99

**Our guess was wrong: the slow phones' machines do not set it.** These are the busy channel's waits, p50 / p99 in ms, by the share of CPU time that the hosts took.

| The author's machine | Reader in the calmer half (up to 3%) | In the next four tenths (up to 18%) | In the worst tenth (up to 62%) |
| --- | --- | --- | --- |
| The calmer half | 172 / **705** | 176 / 721 | 205 / 1,114 |
| The next four tenths | 172 / 754 | 176 / 770 | 209 / 1,114 |
| The worst tenth | 201 / 934 | 205 / 950 | 238 / 1,245 |

So without them the p99 would fall only from 780 to 705 ms. The readers of the best machine had 705 ms too, and those of the median one 754. The delay is common to all readers, and so arises before the fleet sends a message out.
It is not the faults' either: the median second has a p99 of 639 ms, and only 35 of the 300 seconds meet the target.

The packer is the likely place. The minute in which its disk stalled was the run's best, since a sibling packed meanwhile.

| Who packed | Its host took | Mean wait for its engine | Mean time of a deposit at the second seat | The median second's p50 / p99 |
| --- | --- | --- | --- | --- |
| The first seat, from 30 to 130 s | 9% | 10 to 20 ms | About 120 ms | 182 / 623 ms |
| The second seat, from 135 to 190 s | 2% | 1 to 3 ms | 30 ms | 135 / 426 ms |
| The first seat again, from 190 to 243 s | 9% | 14 to 19 ms | About 140 ms | 205 / 672 ms |

The first seat's engine computed for only 27% of the time, so it was held up and not overloaded. We do not know by what. This is one natural experiment, and no proof.
**What stands in the way** is that every message of a channel passes one engine, and a packer that is slow but alive keeps its job. Letting the quickest seat pack is the next thing to try.

## The question for a second seventh

After the whole we changed the window, the sessions, when phones link, and when they say `Synced`. Each was tried with at most some hundreds of phones. **Does the seventh still keep every promise with those changes, and are its waits no worse?**
It needs the first seventh's 39 machines and its faults, since the storms of joining and waking take thousands of sessions on each keeper.

## The second seventh, at 6f2f5193: every promise kept, on far busier hosts

The run took 63 core-hours. The power loss and the partition came 10 s later than in the first. **All 271.7 million deliveries and every owed push were made.**

| | The first seventh | The second |
| --- | --- | --- |
| CPU time that the hosts took from the phones' / the keepers' machines, % | 6 / 5 | 23 / 19 |
| The same for the packer's machine | 3 | 21 |
| Busy channel: wait, p50 / p99, ms | 140 / 860 | 197 / 1,507 |
| The same with both ends in the calmer half | 135 / 737 | 168 / 672 |
| Its share of the line in a long catch-up, p50 | 0.41 | 0.30 |
| The last wake had ended on nine machines in ten / all, s | 51 / 71 | 67 / 87 |

Nearly every wait is worse. The hosts took four times as much, so these two runs cannot say whether the changes cost anything. Here the slow machines do set the p99: it is 3,342 ms among the worst tenth.
The calmer half did no worse than before although the packer's machine lost a fifth of its time, which speaks against stolen time as the packer's trouble in the whole.
Over 1% of the looks at the busy channel again ended before they had caught up, so the window was not the cause of that.
