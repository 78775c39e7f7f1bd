# How does a crowd of sleepers drain its backlog?

When the peak of `kestrel-long.toml` ends, 18,000 sleepers of one channel wake within 30 s and lack 120 GB. Most must wait for their turn.
[Two real runs](real-machines-with-the-feed.md), the whole and run 6, did not drain that in 180 s. This file has what we found, and four changes.

All figures are simulated, and are one run of seed 1, unless marked. We counted calls, refusals and links with probes that are not in the tree.

## What run 6 settled

In the whole, quiet channels had taken the mirrors' memory and places. [That fix](bugs/quiet-mirrors-crowd-out-the-busy-one.md) had only unit tests. In run 6 (real, 48 keepers), nine keepers in ten or more held
26 to 28 MB in the last wake, which is the whole log. Some of them mirrored over 32 channels. In the first 100 s of that wake, the tenth and the ninetieth percentile of the keepers sent about 280 and 350 Mbit/s.

## Readers that waited did not wait cheaply

The model has 1,000 phones that each lack 7 MB, and ten keepers of 100 Mbit/s. That is five readers for each of a keeper's places, about as in the whole. No phone helps, as in run 6.

A reader that three mirrors had refused went on to all three seats, the packer included. After 20 s it joined the mesh, since only a reader that got bytes put that off.
The seats' output to readers fell as those links came, and they stopped refusing. Probably the links' traffic shrank the readers' windows, and a keeper counts only the readers that have credit.
So 260 readers ended up on the three seats, and the seven mirrors stood idle for a minute.

Now a refused reader waits for its three mirrors and for helpers, and does not link.

| | Before | After |
| --- | --- | --- |
| Seconds until the last reader had caught up | 131 | 91 |
| Reads that the seats refused outside the guide | 12,500 | 0 |
| Links begun between 35 and 50 s, when readers were waiting | 206 | About 10 |

The two halves were measured only together. Each has its own test, which fails without it. After them the lines of the nine keepers that do not pack were full until the end.

Three choices can all be slow machines. So a reader adds a choice every 15 s, and comes to the seats in the end. That rule came after this measurement.

With three keepers of 40 Mbit/s and 300 phones that help, the drain was the same before and after, with a line share of 0.37 and 0.36. The live p99 of that overloaded run went from 3.2 to 4.5 s. We did not find out whether that is noise.

## Followers that were turned away asked for ever

In run 6 each keeper got 2,500 reads a second with no new message anywhere. A phone's profile showed about one guide for each read that it opened, so the reads were the cause, and not guides that keepers pushed.

A follower that is turned away reads again after 0.3 s, to stay up to date while it links. But a phone that is short of CPU puts off linking, and in run 6 nearly all were.
With that lag injected, 1,500 phones made 700 reads a second without end. Now the pause doubles while nothing is new, up to 10 s. A message may then take such a phone up to 3 s, since it comes by its watch.

Two things made so many be turned away.

- **Backlogs counted against quiet channels.** A keeper that was full of the busy channel's backlogs declined to mirror anything. The few keepers that accepted were invited by every channel, since each saw its supply collapse.
  But followers go before backlogs. Now backlogs count against a channel only in proportion to its own.
- **The reserve was too large for the fleet.** At 100 KB/s for each follower, 48 keepers of 440 Mbit/s admit 16,900 of a channel's 20,000. Beyond a server's first hundred followers the reserve is now half of that, which admits about 28,000.

The first model adds five quiet channels of 280 to 500 members to the drain, and all phones are late. The second has 2,500 late phones that join a channel of 2,500 and four of 400 to 1,000, on six keepers of 440 Mbit/s.

| Change | Model | Answers that turned a follower away | Mirrors of the quiet channels |
| --- | --- | --- | --- |
| None | The drain's first 50 s | 12,300 | 10 |
| Backlogs do not count against followers | The same | 4,400 | 34 |
| That, and the growing pause | The same | 2,500 | 34 |
| Both, with the old reserve | The join's first 35 s | 7,300 | 7 |
| Both, with the smaller reserve | The same | 0 | 4 |

In its test, the pause alone takes a late phone from 331 packets in 20 quiet seconds to under 60.

**The smaller reserve has a cost.** Fewer mirrors are in place when a quiet channel turns busy. With 2,000 awake phones, twelve keepers of 700 Mbit/s and a jump to 300 messages a second, two were in place and not five.
The p99 of the first three seconds went from 225, 242 and 205 ms to 303, 303 and 246, and the fourth was as before. For that reason we did not drop the reserve altogether.

By arithmetic, a keeper of the whole now mirrors 12 quiet channels when all phones are awake, and would have mirrored 23.

## Why phones served so little

**Our wrong guess was that mirrors hide the helpers.** They do not. Followers of mirrors offer themselves at the seats, and a reader that a mirror refuses or serves slowly asks the seats for helpers.
With 2,000 phones and 45 mirrors, phones sent 270 Mbit/s beside the keepers' 650, 25 s into the load. That model's packer had too thin a line for its mirrors, which drove readers to helpers. With three keepers they sent four times as much as the keepers.

The real runs have two other explanations, which we read from the code and the machines' counters and did not test apart.

- Phones help only when keepers are busy. In the whole's first 160 s the keepers were not, and a machine uploaded 11 Mbit/s. That rose to 29 as sleepers fell behind the mirrors' windows, so phones then sent about a quarter of all bytes.
- A phone whose packets have waited for 150 ms neither seeks nor gives help for over 10 s. In the last wake they waited for about 160 ms on average in the whole, and 227 in run 6.

We left that rule alone. Those phones shared machines that had no CPU to spare, and helping would have added to their packets. So **on the lab's machines the last wake rests on the keepers alone.**

A quarter of the phones are behind symmetric NATs, and can use only helpers that know that they are public. A phone learns that from links, which followers do not have. That is open.

## On real machines

Run 7 had run 6's machines and all four changes, among others. Its sleepers woke more often, and its phones' disks filled 20 to 30 s into the last wake. **So it does not show that the backlog drains.** These are the median keeper's figures, and are real.

| | Run 6 | Run 7 |
| --- | --- | --- |
| Requests for history a second, 20 s before the load, with no messages anywhere | 610 | 0 |
| The same 20 to 40 s into the last wake | 710, rising to 2,600 | 260 |
| Channels that the ninetieth percentile of keepers mirrored then | 32 | 20 |
| Thousands of packets a second for about 340 Mbit/s | 68 to 85, at one keeper | 45 |

At the start of run 7's last wake, the tenth and ninetieth percentile of the keepers sent 367 and 376 Mbit/s, of a budget of 374. Its phones helped again: a machine uploaded 41 Mbit/s in the sending phase, against 7.

## Not shown

- We did not simulate 18,000 waiting readers. One simulated second of 2,000 phones at the peak took over two seconds of a busy machine.
- Run 6's keepers sent 330 GB in the wake, and the apps got 118. Loss, headers and short packets explain all but about 60 GB, by a rough count. We did not trace the rest.
- A reader stays with a slow keeper that has admitted it, unless helpers take over.
