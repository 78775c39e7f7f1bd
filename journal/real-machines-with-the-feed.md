# The feed on real machines

[The last run of 400,000 phones](real-machines-with-keepers.md) jammed, because serving a phone that was behind cost too much. Phones now read [a feed](feed.md),
and keepers have [a front for each core](keeper-fronts.md). This file has the runs on many machines since then.

## The questions

One machine of 32 cores holds about 6,000 real phones of `kestrel-long.toml`. That gives three keepers a ninth of their load, and nothing passes a real network. Two questions are left.

1. **Does a seventh of the network hold through five minutes of peak?** That is 57,000 phones on three keepers, which gives each keeper as many phones as in the whole.
   The machines also lose power, are paused and are cut off, and a keeper loses its disk. Before the feed a seventh held for one minute, with a p99 of 1.5 s in the busy channel.
2. **What limits the whole?** The run of 400,000 can be paid for about once. The seventh has to tell how many phones a machine holds now, how long the joins take, and how much a keeper's machine
   can send, since that sets the number of keepers.

The smallest cluster that answers both has 32 machines of 8 cores for the phones, and three for the keepers.

## Method

Every figure is real, and each run was made once. The machines are virtual, with a 1,500-byte MTU, and their network is a tunnel on their own cores. Their speeds differ by up to a factor of 2, and
some lost a third of their CPU time to other tenants. The phones had 32 machines of 8 cores, 1,786 to a process, and each keeper had a machine of 4 cores. Clocks were set against one machine before the run.
They ran `skein-lab slice --together --keepers-apart --scale 0.142857` on `kestrel-long.toml` with three keepers, and then `confer`.

Beside the file's own faults, one keeper lost its disk 100 s into the sending. One machine lost power at 56 s for 7 s, one was paused at 146 s for 7 s, and two were cut off at 246 s for 12 s.

Machines of 2 and of 4 cores each sent 700 Mbit/s in packets of 1,100 bytes for 1.5 s with no loss, which was the most that we tried. Earlier machines had managed 150. So keepers were given `--keeper-uplink 700`.

## Run 1, at 0f4e9d1e: the seventh did not hold

**103 of 262 million pairs had not arrived** 180 s after the load, and one push was not made. Nothing was duplicated, reordered, falsely confirmed, falsely synced or wrongly called missing. Every message was confirmed.
The run took 62 core-hours.

| | Busy channel | Smallest channels | Target |
| --- | --- | --- | --- |
| Wait, p50 / p99, ms | 592 / endless | 109 / 11,305 | p99 of 400; 600 |
| Confirmation of a send that woke its author, p99, ms | 1,966 | 1,913 | 1,000 |
| Share of the line in a long catch-up, p50 | **0.0006** | | 0.4 |
| Wake, p99, ms | Endless | 6,226 | 1,200 in the smallest |
| Push, p99, ms | | 2,810 | 1,000 |

Sending worked: a message was confirmed within 2 s at p99 however far behind its author was, where the last run at 200,000 took 113 s. Four things failed.

1. **Phones that were behind got almost nothing.** The busy channel needs about 2.4 Gbit/s. The keepers sent a mean of 214 Mbit/s each, since they give their sessions a third of the uplink, and a member uploaded about 0.5 Mbit/s.
   So the members that were up to date dwindled, and a typical machine took in 100 Mbit/s at first and 40 at the end. Neither the machines nor the lines were full then.
2. **When all 51,000 sleepers woke for good, the network jammed, quiet channels included.** Each keeper took in 90,000 to 170,000 packets a second of about 300 bytes for three minutes, and sent a third as many.
   Each machine of phones sent 45,000 packets a second, and mostly worked on links and searches. By their profiles the three keepers did about 1.2 million full handshakes in the whole run, or 20 for each phone.
3. **Joining was the same storm.** It took about 2,000 packets a phone, filled the machines for 100 s, and had barely ended when the sending began.
4. **Three phones failed to start** in that storm, with "the disk does not answer". About 1,800 phones share each disk.

## The next question

Since run 1, phones [serve each other](phones-serve.md) at the rate that they can spare, keepers use 85% of their uplink and [admit followers](mirrors.md), and [joins are cheaper](cost-of-joining.md).
Each of those was tried with at most 3,000 phones, simulated, or a few hundred real ones. The storms of run 1 needed 57,000 phones on each keeper, which one machine cannot hold.
**Does the same run hold now, and if not, which of its four failures is left?** It needs the same 35 machines.

## Run 2: the seventh nearly held

The build was af198ede with three further changes for joins, which followed it within minutes. The method and the faults were those of run 1, on other machines, and each outside fault came 8 s later. The run took 58 core-hours.

**Of 271.5 million pairs, 7,619 had not arrived at the deadline. All were one phone's.** One push was not made. Nothing was duplicated, reordered, falsely confirmed, falsely synced or wrongly called missing,
and every message was confirmed and kept. No phone crashed. So the run still broke two promises, and it missed all its targets for waits.

| | Run 1 | Run 2 | Target |
| --- | --- | --- | --- |
| Pairs that had not arrived | 102,795,625 | **7,619** | 0 |
| Busy channel: wait, p50 / p99, ms | 592 / endless | 269 / **2,802** | p99 of 400 |
| Its confirmation of a send that woke its author, p99, ms | 1,966 | **1,843** | 1,000 |
| Its share of the line in a long catch-up, p50 / p10 | 0.0006 / 0 | **0.39** / 0.13 | p50 of 0.4 |
| Its wasted share of bytes | 0.12 | 0.16 | |
| Smallest channels: wait p99, ms | 11,305 | **11,534** | 600 |
| Their confirmation, wake and push, p99, ms | 1,827; 6,226; 2,810 | **1,049; 1,323; 2,093** | 1,000; 1,200; 1,000 |
| A keeper's mean egress, Mbit/s | 214 | 439 | |
| CPU seconds for a million deliveries | 382 | 189 | |
| Median and worst machine busy | 61 and 82% | 61 and 73% | |

These runs do not say what each change gained by itself. The files of those changes have that, at smaller sizes.

- **Supply kept up for five minutes.** The median wait of the phones that no fault hit was about 250 ms in most seconds that we sampled, to the end.
- **The first 40 s were the worst,** with a p99 of up to 47 s. Nine in ten phones had just fallen asleep, and the stream began at once. One keeper's machine lost 30% of its CPU time to other tenants then,
  and that keeper sent a fraction of what the others did. The later seconds had a p99 of 1.1 s at the median, and 9.4 s at worst.
- **Joins ended after 70 s, and not 110.** They still sent each keeper 100,000 to 130,000 packets a second for 55 s, or about 350 packets a phone to the three together.
- **The waking of all sleepers is still a storm.** It drained, but took 150 s of the 180 allowed. Each keeper took in up to 200,000 packets a second, and sent only 60 to 120 Mbit/s meanwhile.
- **The one phone** woke at the storm's height, 30 s after the load. Its app was still getting messages 2 s before the run ended. So it was slow and not stuck, but we have not traced why it was so much slower than all others.
- **The push** was for a message that was kept at about the time of the power loss. We did not trace it.

The seventh is not shown to hold, so the whole was not started. Judging the records took 51 s, on the machines that wrote them.

## The question for run 3

Runs 1 and 2 say that the storms are slow, but not what the machines did meanwhile. They also understated the keepers, which had one front each, and they had no mirror.
The lab now gives a keeper a front for each core, and reports each phase's tail and the use of the cores ([the method](../docs/lab.md#where-the-time-goes)).

**Where does the time go in each phase, and which limit does each meet: the keepers' cores, their engines, their lines, the phones' machines, or none?** The answer says what to speed up.
The whole can be paid for only once, and is better spent after those changes, so this first table comes from a seventh. One machine cannot give it, since the storms need tens of thousands of sessions on each keeper.

The whole will need 30 keepers of 700 Mbit/s for the scenario's egress. So this seventh has four, which gives each about as many members as in the whole, and gives the busy channel one mirror.
A keeper's machine has 6 cores, since its network's tunnel took about two in run 2.

## Run 3, at c32397c5: a bug of the lab made three keepers deaf

The run took 58 core-hours. [Its table](where-the-time-goes.md#before-the-changes-a-seventh) says where the time went. The outside faults were at 59, 149 and 249 s, and lasted as before.

**Of 271.5 million pairs, 596 had not arrived at the deadline.** Nothing else was broken, and every push was made. The busy channel's wait was 236 ms at p50 and 2,236 at p99, and its line share 0.58.

The last phase is not a fair measure. From 35 to 55 s into the last wake on, three of the four keepers read no packet for the rest of the run. The lab's socket holds 2,048 packets that are on their way. With a front for each core a keeper
could now empty that queue between two looks at the real socket, and it then waited for the next packet. But the real socket was full, so no next packet came. A real keeper has no such queue. `TestANodeThatEmptiesItsFullQueueReadsItsSocketBeforeItWaits` guards the fix.

So by accident this was a test of 57,000 phones that wake with three keepers in four dead. The phones gave each other nearly everything. The one living keeper answered 15,000 to 34,000 looks a second in vain, since a look needs two keepers,
and it sent little to phones whose messages it had.

## The question for run 4

Each wait that run 3 showed now has a cure: newcomers join through the keepers, followers go on following a late keeper, callers [wait in line](waiting-in-line.md) at a keeper that is behind, and the members of quiet channels
keep a read standing beside their links. Each was tried with at most 2,400 real phones. **Does the seventh now hold, so that the whole may start?** It needs the same 36 machines.

## Run 4, at e4707088: the seventh holds

**All 271.6 million pairs arrived, and no promise was broken.** The run took 58 core-hours. The outside faults were at 64, 154 and 254 s.

| | Run 3 | Run 4 | Target |
| --- | --- | --- | --- |
| Joining had ended on nine machines in ten, s | 53 | 41 | |
| A typical join, s | 11 | 1.2 | |
| The last wake had ended everywhere, s | Not by 180 | 36 | |
| Busy channel: wait, p50 / p99, ms | 236 / 2,236 | 208 / 1,278 | p99 of 400 |
| Its confirmation of a send that woke its author, p99, ms | 3,015 | 2,499 | 1,000 |
| Its share of the line in a long catch-up, p50 | 0.58 | 0.39 | 0.4 |
| Smallest channels: wait, confirmation, wake and push, p99, ms | 12,222; 1,704; 1,667; 2,171 | 764; 1,303; 1,212; 1,860 | 600; 1,000; 1,200; 1,000 |
| CPU seconds for a million deliveries | 179 | 134 | |

The run does not say what each change gained by itself. The files of those changes have that, at smaller sizes.

## The question for the whole

**Do 400,000 phones keep every promise through five minutes of peak, and where does their time go?** A seventh cannot show three things. The two largest channels have 20,000 members on three seats each.
The busy one needs most of the fleet as mirrors. And each keeper has 29 siblings, not three.

It takes 224 machines of 8 cores for the phones, as densely as in the seventh, and 30 keepers of 700 Mbit/s, which have the scenario's 21 Gbit/s together. The build is that of run 4, and seven times as many machines fail.

## The whole, at e4707088: it did not hold

**Of 1,924.7 million pairs, 375.4 million had not arrived at the deadline.** 369.6 million were in the busy channel, where 11,351 of the 20,000 members were still behind. The other 5.7 million were in 408 other channels.
No app got a message twice, none was reported missing or given up, no send was refused, and every message was confirmed. No node crashed. [The table](where-the-time-goes.md#the-first-whole) says where the time went.

**Order, false confirmations, false syncs and pushes were not checked,** because the lab's judge never ran. Three slices [hung as they stopped their phones](bugs/join-waits-for-a-broken-disk.md), and the judge waited for them in silence.
We took that for slow judging and waited six minutes, which cost about 200 core-hours. The figures here come from a smaller tally, which we wrote in the minutes that were left. It read every phone's record. For each member of each channel
it counted the messages and summed the squares of their numbers, and we compared those among the members. Its waits run from when a message was due. They leave out replies, sleepers, pairs that never arrived,
and pairs with a fault at either end, so they are not the judge's waits.

The build had one further commit, which only draws the lab's schedule faster. Seven machines lost power at 77 s, seven were paused at 167 s for 7 s, and fourteen were cut off at 267 s for 15 s.
The cluster took 170 s to start, and the run took 810 core-hours in all. Without the wait and the tally it would have taken about 540.

| | The seventh | The whole | Target |
| --- | --- | --- | --- |
| Pairs that had not arrived | 0 | **375,357,592** | 0 |
| Busy channel: wait, p50 / p99, ms | 208 / 1,278 | 279 / **4,871** | p99 of 400 |
| Smallest channels: the same | 88 / 764 | 181 / **3,158** | p99 of 600 |
| A typical join, s | 1.2 | 13 | |
| CPU time that the hosts took from the phones' machines, % | 10 to 12 | 16 to 27 | |

**Our wrong guess was that a seventh stands for the whole.** `--scale` shrinks the busy channel to 2,857 members and keeps its rate. So its sleepers write seven times as often, are awake most of the time, and never fall far behind.
With perfect supply the whole's sleepers lack about 120 GB when the sending ends, by a Monte Carlo model of their wakes. That is 29 times the seventh's 4.1 GB. The seventh also had one mirror, where the whole needs 27.

Four things failed.

1. **Mirrors could not serve the sleepers that were furthest behind.** Each keeper mirrored 32 channels and divided its memory equally among them. So its window of the busy channel held about 17 MB of a log of 23,
   and every sleeper that was over 215 s behind was left to the three seats. Two keepers that had restarted had no place left for the busy channel at all.
2. **Phones served each other too little.** A machine's phones uploaded 10 to 30 Mbit/s, against 52 in the seventh. About 170 GB were owed when the sending ended. We have not found why.
3. **The last wake jammed for all its 180 s.** [Keepers stopped hearing their siblings](siblings-fall-silent.md), and sent 170 Mbit/s each at as many packets as before. Phones linked, and filled their machines.
4. **Joins were slow, and 9,810 phones never finished theirs.** The two keepers that we looked at made 1,200 to 2,600 handshakes a second for 100 s, most of them full ones. That is about three times what the phones needed.

Before the next run of the whole, rehearse the busy channel at its full size with the whole fleet, through five minutes and the last wake. Make `confer` say whom it waits for.

## The question for run 5

The whole cannot be paid for twice, so the next one needs a rehearsal that fails where it would. **Does a seventh whose sleepers fall as far behind as the whole's show the same jam, with the fixes that followed that run?**
Its busy channel has a seventh of the messages, each seven times as long. So a member writes and wakes as often as in the whole, and lacks as many bytes. It needs the 36 machines of run 4, since the jam took 13,000 phones on each keeper.

## Run 5, at a58088c9: no jam, and one phone stuck

The run took 56 core-hours. Its hosts took under 2% of the CPU time, against 10% in run 4 and 20% in the whole, and its phones had a seventh of the messages to check. So its waits cannot be compared with theirs.

**Of 49.5 million pairs, 2,916 had not arrived. All were one phone's.** No other promise was broken. The sleepers lacked 22 GB at the end, and nine machines in ten had drained that after 75 s ([the table](where-the-time-goes.md#after-the-whole-a-seventh-with-deep-backlogs)).
The keepers' lines were full until then, and every seat was ready in each status that we read.

| | Run 5 | Target |
| --- | --- | --- |
| Busy channel: wait, p50 / p99 / worst, ms | 134 / 262 / 68,478 | p99 of 400 |
| Its confirmation of a send that woke its author, p99, ms | 492 | 1,000 |
| Its share of the line in a long catch-up, p50 | 0.43 | 0.4 |
| Smallest channels: wait, confirmation, wake and push, p99, ms | 132; 255; 627; 682 | 600; 1,000; 1,200; 1,000 |

**So this seventh does not show the whole's jam.** It cannot tell us whether the fixes cured that, or whether the jam needs 27 mirrors or starved machines.

**The stuck phone was [traced later](bugs/long-walk-stalls-a-reader.md).** It got the busy channel up to message 9,940, and never got 9,941 or most of what followed. A second phone got exactly 2,916 messages from 123 s after the load on, so it had probably waited at the same place.
Message 9,941 was sent about 231 s into the load, which is just when the killed keeper came back. The keepers were idle for the last 100 s, so the phone was not just slow.

## The question for run 6

Run 5 had one mirror and 2,857 members in its busy channel, and the whole had 27 and 20,000. **Do the sleepers of a channel of 20,000 catch up from a whole fleet of mirrors, now that a mirror can hold the whole log? Do phones serve each other there?**
That takes 17 Gbit/s of real packets, which one machine cannot pass. The smallest rehearsal keeps that channel at its full size with run 5's long messages, keeps the other 21 large channels, and has a quarter of the phones and of the small channels.

It also tries another shape of fleet. In the whole, a keeper's machine sent about 67,000 packets a second whatever their size, which is probably all that its tunnel passes. So the scenario's 21 Gbit/s are now divided among 48 keepers, at 440 Mbit/s each.
The phones get 80 machines of 6 cores, and the keepers 4 cores each. No machine is made to fail, but the scenario's own faults remain.

## Run 6, at 15357bb9: the busy channel did not catch up

The run took 153 core-hours. **Of the 356 million pairs, 117 million had not arrived.** Twelve sleepers went without a push. Nothing was duplicated, reordered, falsely confirmed or falsely synced.

The rehearsal was harder than we meant. With all 20,000 members and a seventh of the messages, a member writes and wakes a seventh as often as in the whole. So the sleepers lacked about twice as many bytes.
It showed four things all the same.

| What we saw | What we had guessed |
| --- | --- |
| Keepers' machines sent up to 100,000 packets a second. | That 67,000 was their limit. That was wrong. |
| Phones served each other nothing, although the keepers were full for three minutes. | That they served too little |
| In the last phase the keepers sent 330 GB, and the apps got 118. | That mirrors with the whole log would fill their lines with new bytes |
| Over half of a keeper's packets were short, even with no new message anywhere. Followers that had been turned away asked again without end, and [guides kept changing](guides-that-keep-changing.md). Keepers that had mirrored 6 channels mirrored 32 once the busy channel took their lines. | Nothing |

No keeper stopped hearing its siblings.

## The question for run 7

Run 6's faults, and those that we traced in the whole's profiles, now have fixes that were tried only in the simulator. The budget pays for one whole and one more rehearsal.
**Does the channel of 20,000 now drain within 180 s, and do the short packets stop?** The machines are those of run 6. Sleepers look every 100 s, so that they lack about as many bytes as the whole's.

## Run 7, at 5f8eae67: our machines' disks filled

The run took 150 core-hours. 77 million of 354 million pairs had not arrived, **because every machine's 8 GB for the phones' folders was full** 20 to 30 s into the last phase.
The slices now describe the phones that are behind at the end, and all 1,600 of those had a disk error. We had put 250 members of the busy channel on each machine, and each takes about 12 MB for its journal and reserve beside a log of 25.
We should have done that sum first. Run 6 had the same machines, so its last minute may have met full disks too.

So the run does not say whether the channel drains. It does show these, from before the disks filled. No promise but delivery was broken, even on full disks.

| | Run 6 | Run 7 |
| --- | --- | --- |
| A join, typical / slowest 1%, s | 2.4 / 42 | 0.65 / 22 |
| Joins that never finished | 131 | 0 |
| Packets a second that a keeper sent during the joins | 37,000 | 8,500 |
| Sleepers that went without a push | 12 | 0 |
| Mbit/s that a machine's phones uploaded during the sending | 7 | 41 |

The sleepers woke twelve times as often as in run 6, and the phones' machines were 84% busy. The busy channel's wait was 445 ms at the median and 19 s at p99.

## The question for the second whole

**Does all of Kestrel now keep every promise, and what are its waits?** No smaller run has stood for it: the sevenths lacked its mirrors, and the rehearsals overloaded their few machines.
It gets 208 machines of 8 cores for the phones, which puts 96 members of the busy channel on each, or about 5 GB in all. The 48 keepers get 6 cores and 440 Mbit/s each.

## The second whole, at c8caf2f4: the peak held, and then the lab ran out of file descriptors

**400,000 phones went through the five minutes of peak with no jam. But the run never finished, so delivery of every message is not shown.** 26 s into the last phase, when about nine phones in ten had woken, the lab's process on every phones' machine
reached its limit of 20,000 open files, and ended. A phone takes about 11, and going from 224 machines to 208 had put 1,923 in each process. The machines do not allow a higher limit. That was our second sum that we had not done, after run 7's disks.
A slice now refuses to start if its limit is too low.

We judged the records as they were, with a copy of the judge that accepts an unfinished slice. It checked all 1,927 million pairs. 1,544 million had arrived, and 383 million were still on their way to phones that had just woken or were still asleep.
17 messages were not yet confirmed. **Nothing was duplicated, reordered, corrupted, falsely confirmed or falsely synced, and no push was left out.** No seat was unready in any of the keepers' 3,113 statuses of that time, and no keeper took itself for frozen.

One keeper lost its disk at 100 s, and one was killed at 200 s for 30 s. Seven machines lost power at 66 s for 7 s, seven were paused at 161 s for 7 s, and fourteen were cut off at 251 s for 19 s.

| | The first whole | The second | Target |
| --- | --- | --- | --- |
| Busy channel: wait, p50 / p99, ms | 279 / 4,871 | 141 / **913** | p99 of 400 |
| Its confirmation of a send that woke its author, p99, ms | Not judged | **1,946** | 1,000 |
| Its share of the line in a long catch-up, p50 | Not judged | 0.40 | 0.4 |
| Smallest channels: wait, p99, ms | 3,158 | 588 | 600 |
| Their confirmation, wake and push, p99, ms | Not judged | **1,114**; 883; **2,036** | 1,000; 1,200; 1,000 |
| A join, typical / slowest 1%, s | 13 / 117 | 1.3 / 27 | |
| Joins that never finished | 9,810, by a count that was mostly wrong | 0 | |
| CPU time that the hosts took from the phones' machines during the sending, % | 20 | 12 | |

The first whole's waits come from a tally, and its fleet had 30 keepers of 700 Mbit/s. So the two columns differ in more than the build, and we cannot say what each fix gave.

### The short run that followed

The cluster was still ours, with seven minutes of budget left. That paid for one more question, which we wrote down only afterwards: **does the last phase drain?** We ran 360,000 phones, which fit the limit, with the large channels at their full size.
The warm-up had 55 s, the peak 120 s and the last phase 70 s. The keeper's wipe and kill were at 35 and 75 s, and no machine was made to fail. The judge of the first run shared the machines, at the lowest priority, until about 85 s into the peak.

**774.4 million of 774.9 million pairs arrived, and 410,084 did not.** Nine machines in ten had drained 99 GB after 44 s. At the deadline 58 phones were behind, on two machines that lost 33 and 46% of their CPU time to their hosts.
All 31 that the slices described had got a message in the last 2 s. So they were slow and not stuck, but the real scenario's 180 s were not there to prove it.

**57 sleepers went without a push.** The two that the report names were on the slower of those machines, where joins took up to 229 s. They fell asleep 10 s after the short warm-up, probably before their subscriptions had reached the keepers.
The judge does not know when `Subscribe` has returned, so we cannot show that. No other promise was broken.

The second whole had 616 million pairs to deliver in its last phase, and delivered 233 million in the first 27 s. At the rates of these two runs it would have needed about 70 s of its 180. That is an estimate.

Both runs together took 660 core-hours. Their build still limited a cut-off keeper to ending 200 watches a second, which [we took out again](siblings-fall-silent.md), and lacked the later fixes to skips and stored tickets.

**For the next run:** use 224 machines for the phones, or at most 1,750 phones in a process. Start each slice 50 s before `--start`. The judge of the whole took 155 s beside another run, and that of the short run 45 s.
