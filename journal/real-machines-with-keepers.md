# Failures and sleepers on real machines

## The questions

One machine of 32 cores holds about 300 real members of the busy channel, or about 6,000 phones of `kestrel-asleep.toml`. That leaves three questions.

1. **At 20,000 members, do those that were not hit stay under 1 s through a heal?** At a80de10 they waited 5.9 s on real machines, and the simulator did not show it.
   Branches now [ride the stream](late-branches.md), which has only been simulated.
2. **With keepers, do they stay under 1 s when half of the members die at once?**
3. **Do 400,000 real nodes with 21 keepers keep every promise,** while machines are killed, paused and cut off, and lose power? No real keeper has yet had more than a few hundred phones.

The smallest clusters that answer them: a rehearsal on a few machines, then a seventh of the network on three keepers, which gives each keeper its full load. The whole needs
256 machines of 8 cores, and is worth starting only if the seventh holds.

## Method

Every figure is real, and each row is one run. The machines are virtual, of 8 cores, with a 1,500-byte MTU, and their network is a tunnel on their own cores.
They run `skein-lab slice --together --keepers-apart`, and then `confer`. Clocks were set against one machine before each run. `settle` was shortened to save machine time,
so a pair that the judge calls lost had not arrived by an earlier deadline than the file's.

## The rehearsals

| Run | Commit | Machines | Load | Result |
| --- | --- | --- | --- | --- |
| 1 | 93acd1c | 5 + 3 keepers | `kestrel-asleep` at 8,400 phones; warm-up 60 s, `settle` 80 s | **Collapse.** 4.0 of 7.6 million pairs had not arrived, and 5,316 messages were unconfirmed. Packets were 150 ms late. |
| 2 | 93acd1c | The same | The same with the busy channel at one message a second; warm-up 100 s | Every promise held. By channel, confirmations had a p99 of 296-536 ms, wakes of 268-565, and pushes of 612. |
| 3 | 28308b4 | 32 + 3 | A seventh: 54,400 phones | **Collapse in the warm-up.** Stopped 50 s into the sending, and not judged. |
| 4 | 28308b4 | 32 | 2,500 members; a tenth is cut off for 12 s | Every promise held. The median went from 320 to 540 ms at the heal. The p99 was **8.2 s**. |
| 5 | 28308b4 | 32 + 3 | 2,500 members with keepers; half die for 10 s; `settle` 20 s | The median stayed under 290 ms while they were dead. **Collapse at their return:** 3.4 million pairs had not arrived. |

Nothing was duplicated, reordered or falsely confirmed in any judged run.

- **Run 1.** A sleeper that wrote in the busy channel published a bundle of one message through a keeper, and followed the stream from keepers. Phones that fell behind then did
  work in proportion to their backlog at every tick. See [visits](visits.md).
- **Run 2.** Joining filled the machines for 70 s, at about 700 packets a phone: see [what joining costs](cost-of-joining.md). Its live waits, of 80 s, were the lab's doing, by inference:
  all sleepers fall asleep in one instant, a cold one's process is ended 100 ms later, and on a busy machine its app had not yet recorded the nap. I first took them for awake members that had gone deaf.
- **Run 3.** A keeper answered about 500,000 handshakes for 54,000 phones, as estimated from its profile. Its socket dropped the packets of standing sessions along with the hellos, so those failed and began again.
  Phones did not back off. The simulator charged a keeper for handshakes and not for packets, so it showed nothing.
- **Run 4.** Under the same load, these machines were from 20 to 81% busy. The slowest took its packets 1.4 s late, from before the cut on, and each machine holds 3% of the members.
  So this p99 says little about the heal. Later runs leave out the slowest machines, by a probe that is taken first.
- **Run 5.** Those not hit sent 1,100 packets a second and 5.8 Mbit/s, which filled the machines. In a kept channel, each new link made a member tell all unanswering neighbours of the fleet again.

## After the first fixes

All at 0bcda2e, on the fastest 35 of 40 machines, with the keepers on the three fastest. That commit has phones that back off, keepers that shed load, less chatter at a join,
a ration for history and a second tier of relays. These runs do not say what each gains by itself, and they had better machines than runs 3 to 5.

| Run | Load | Result | Median / worst machine busy | Their packets late, ms |
| --- | --- | --- | --- | --- |
| 6 | As run 3; `settle` 100 s | The joins drained within the warm-up. **Collapse 5 s into the sending:** 40 of 50 million pairs had not arrived, 13,159 messages were unconfirmed, and **1,429 findings of "missing" were wrong.** | 78 / 84% | 332 / 1,573 |
| 7 | As run 5 | Every promise held. Those not hit had a p99 of about 290 ms before, 541 in the second of the death, and **1.3-2.9 s** from the return on, at up to 692 packets a second. The catch-up's p99 was 15.4 s. | 54 / 69% | 7 / 247 |
| 8 | As run 4 | Every promise held. From the cut on, those not hit had a p99 of at most 901 ms in any second, at up to 290 packets. The stream's first second had 1,409. The catch-up's p99 was 5.0 s. | 60 / 81% | 2 / 31 |
| 9 | `kestrel-asleep` at 20,000 phones, with the faults below | Every promise held in 21 million deliveries, and every message was kept. | 50 / 74% | 1 / 185 |

In run 9, beside the file's own kills and the death of a keeper for 30 s, one machine lost power at 20 s for 5.5 s, one was paused at 38 s for 5 s, and three were cut off at 49 s for 10 s.

| p99 in run 9, ms | Busy channel | The next three kinds | Smallest channels | Targets |
| --- | --- | --- | --- | --- |
| Wait | **539** | 3,228, 1,384 and 4,063 | 528 | 500; 800 in the smallest |
| Confirmed | 641 | 537-651 | 670 | 1,000 in the smallest |
| Wake | 1,183 (of 40) | 578-1,046 | 460 | 5,000; 1,200 |
| Push | | | **1,614** | 1,000 |

The slow waits of the middle channels fit the first six seconds, when nine in ten of each member's neighbours have just fallen asleep. That was not traced.

**The seventh did not hold, so the whole was not started,** and the runs at 20,000 members wait for the same 256 machines. In run 6 each machine had 1,700 phones, against 625 in run 9.
The seventh is harsher than the whole in one way: the busy channel keeps its rate, so nearly all of its members wake to write, where at full size about a third are awake.
But a shortage must cost time and no more, and this one fed itself. Searches, thousands of heads, and frames that queued and never left took the CPU that was short.

These runs took 123 core-hours.

## With nodes that know when they are late

**The question:** does the seventh hold, now that a node [offers less work while it is short of CPU](short-of-cpu.md)? That cured 600 phones on one machine, but only a seventh gives keepers their full load. It needs run 6's 35 machines.
If it holds, the three questions above get their 256 machines. A fourth needs 64 of them: how does this version compare with gossipsub at 2,000 members, which take a core for every three?

| Run | Commit | Load | Result | Median / worst machine busy | Their packets late, ms |
| --- | --- | --- | --- | --- | --- |
| 10 | d7b265c | As run 6 | **Jammed:** 35 of 50 million pairs had not arrived, and 7,913 messages were unconfirmed. Nothing was called missing. A fifth to a third were kept, in every channel. | 76 / 87% | 74 / 5,327 |
| 11 | d7b265c | The same with disks in memory, and a warm-up of 80 s | **The same,** and 3 pushes were not made | 87 / 96% | 37 / 5,406 |

I had guessed at the disk, which 1,700 phones share. Run 11 refutes that. The keepers' machines were only 40% busy, but a keeper's profile had 186 s under its one mutex, in about 180 s of work.
Half of that served the mesh: phones that gave up on a keeper dialled it as a neighbour, and each tick then scanned thousands of links.
**The next question** is whether a keeper that caps its links, and sheds mesh work first, holds the seventh. One machine could not saturate a keeper.

**Run 12, at 81893d5, held every promise** in 54 million deliveries, and every message was kept. It had a warm-up of 80 s, the file's `settle` of 180 s, and `--keeper-uplink 150`, which is about what these machines can send.
The last delivery waited 96 s, for a sleeper. The busy channel had a median of 239 ms and a p99 of **1,520** (500), with its worst seconds while a keeper was dead.
The median machine was 61% busy, and the worst took its packets 81 ms late. So the whole gets its 256 machines.

## On 256 machines

At 73fb9e5, on seed 7, with every machine that we were given. Keepers had `--keeper-uplink 150`.

| Run | Load | Result | Median / worst machine busy | Their packets late, ms |
| --- | --- | --- | --- | --- |
| 13 | `kestrel-asleep.toml` unchanged: 400,000 phones and 21 keepers | **The busy channel jammed.** 180 s after the load, 207 of 368 million pairs had not arrived, and 3,530 messages were unconfirmed. 23 pushes were not made. | 65 / 74% | 15 / 283 |
| 14 | 20,000 members; a tenth is cut off for 12 s | Every promise held. The p99 was 657 ms. Those not hit had at most **934 ms** in any second, at up to 299 packets a second. The catch-up's p99 was 5.2 s. | 57 / 80% | 1 / 52 |
| 15 | 20,000 members with keepers; half die for 10 s | Every promise held. The p99 was 641 ms. Those not hit had 688 ms at the death, and **1,180** at the return, at up to 687 packets. The catch-up's p99 was 7.1 s. | 49 / 78% | 2 / 24 |

So the answers are yes for the heal, yes for the death but not for the return, and no for the whole network.

In run 13, beside the file's own kills, one machine lost power at 18 s for 6 s, one was killed at 31 s for 10 s, one was paused at 41 s for 7 s, and twelve were cut off at 50 s for 12 s.
Nothing was duplicated, reordered, falsely confirmed, falsely synced or wrongly called missing. The other channels delivered nearly everything, with live medians of 0.2-0.6 s and p99s of 22-24 s.
The joins, which drained in 55 s at a seventh, were still filling the machines when the sending began. The median wait was 2.6 s in the first second, before any fault.
Its profiles showed [two more causes](short-of-cpu.md), which are fixed. What is left of the budget does not pay for the whole again.
**The last questions,** for 128 machines: does half of the network hold with those fixes, under the same faults? And the comparison with gossipsub, on 64 machines each.

## Half of the network

**Run 16, at c0ae9a1, held every promise** in 190 million deliveries to 200,000 phones, and every message was kept. It had 11 keepers, the file's timings, and 125 of 128 machines, without the three slowest.
One machine lost power at 18 s for 6 s, one was killed at 33 s for 6 s, one was paused at 43 s for 5 s, and six were cut off at 52 s for 11 s.
The median machine was 54% busy and the worst 79%, and their packets were 2 and 150 ms late. The joins drained in about 90 s.

| p99, ms | Busy channel | The next three kinds | Smallest channels | Targets |
| --- | --- | --- | --- | --- |
| Wait | **6,930** | 2,687, 2,068 and 4,293 | **5,554** | 500; 800 in the smallest |
| Confirmed | 113,508 | 770-1,253 | 643 | 1,000 in the smallest |
| Wake | **Did not end;** the median was 10,322 | 516-1,221 | 477 | 5,000; 1,200 |
| Push | | | 850 | 1,000 |

The slow waits began before any machine failed. For 25 s after nine in ten phones fell asleep, those not hit had a p99 of 8-16 s. From 36 s on they had 410-540 ms.
The busy channel's sleepers were served slowly: its last delivery waited 193 s, of the 240 that the run allows. So there was little to spare, and **this does not show that the whole would hold.**

## Against gossipsub

`bench/scenarios/two-thousand.toml` with a `settle` of 15 s, at c0ae9a1, on seeds 71 to 73, with a process for each phone. The two ran at once on 62 machines each, and swapped machines after each seed.
Gossipsub had the mesh that is nearest to Skein in bytes: `id=8,batch=20ms,lazy=0,degree=5,max=6,dials=12,score=false`.

| System | p50, ms | p99, ms | Bytes a delivery | CPU s a million | Most MB | Lost | Out of order | Median / worst machine busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Skein | 274 / 287 / 265 | 374 / 425 / 358 | 555 / 539 / 554 | 175 / 173 / 164 | 30-31 | none | none | 41-42 / 74-80% |
| Gossipsub | 457 / 468 / 447 | 731 / 752 / 717 | 624 / 624 / 617 | 230 / 224 / 217 | 44-46 | 2% | 20-21% | 50-54 / 83-87% |

Skein has 0.50-0.57 of its p99, where the aim was half, and 0.75-0.77 of its CPU, which misses the aim of half. Gossipsub loses what is sent while a phone is down.
Skein delivers that later, so over all delivered pairs its p99 is the worse: 3.3-3.6 s against 0.7-0.8.

Runs 10 to 16 and this comparison took 825 core-hours.
