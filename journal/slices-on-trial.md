# When should a reader give up its slices?

Figures are simulated, unless marked. "Before" is the code just before this change.

## The problem

A reader began slices whenever one read looked slow, and nothing ended them but the end of the backlog. [The bug's entry](bugs/thin-reader-left-its-keeper.md) has what users saw.

A small test showed the worst of it. The keepers refuse a reader for 2 s, and its six helpers have uplinks of 15 KB a second. The catch-up took 230 s, and 6.8 s with no helpers at all.
The queue at the helpers' uplinks shrinks the reader's one window. The reader takes that for a thin line, keeps only two slices open, and gives both to helpers. So the idle keepers were never asked again.

## Options

| Option | Result |
| --- | --- |
| Oracle: slices only after a refusal | `thin-readers-turn-to-helpers` has a p99 wait of 1.6 to 1.9 s on four seeds. So this is the bound. It gives up the slices of readers that a busy keeper has admitted, which are over half of all at the peak. |
| Remember that the line was full | Kept. It is nearly all of that scenario's gain. The transfer's window says when the line was last full, so a short queue that overflows counts too. |
| Judge the slices, unless the line is full | Wrong guess. It left the small test at 230 s, since the helpers' queue is what looks like a full line. |
| End the slices if they bring too little, and begin anew after a refusal | 9 to 21 s in the small test. But each try drops the slices that wait, and short wakes on a thin line fell under 60% of that line. |
| **Ask a keeper beside the slices, and end them when it sends** | Kept. 9 to 11 s, and a refusal loses nothing. |
| Judge slices that clearly beat the keeper only every 24 s, and keep the helpers over a return | Kept. Beside keepers of 40 KB a second, each return cost seconds: a catch-up took 24.5 s before any of these rules, 32 to 33 s without this one, and 27 to 28.5 s with it. |
| End the slices at their first gap | It changed no figure once the slices were judged by their rate, so it is not in. |
| Give slices to keepers whose heads are old | Taken out again. Each phone then opened a session with all 20 mirrors of its guide, and the median share of the line in a short run of the tripled peak fell from 0.34 to 0.24. |
| Read from more helpers at once after poor slices | Kept. With busy keepers and helpers of 30 KB a second, a backlog took 74 s without it and 34 s with it, if it widened after the first 3 s. That cost short wakes on a thin line 14%, so it widens after 6 s. |
| Begin no slices for a gap under the log's top | Kept, and not timed apart. Traces showed such slices bringing only bundles that were parked. |

Two more faults showed at followers:

- A follower of 750 KB a second is hardly ever idle, so it counted as behind, and took helpers. It now counts from the last end of the log that its stream has reached. Only a small test shows a gain from that by itself.
- It then followed one helper for as long as the stream lasted, since the limit of 5 s was checked only at the end of the log. It now leaves a helper that it has been behind for 1.2 s.

## What remembering a full line costs

A busy keeper's bursts can make a window cut itself on a line that has much room. The follower then took its line for full, and turned to helpers too late.
In `peak-asleep-three` with 600 phones, keepers of 30 Mbit/s and 120 s of load, the p99 wait on two seeds was:

| Build | p99, ms |
| --- | --- |
| Before | 1,495 and 1,405 |
| A full line is remembered | 1,843 and 1,683 |
| Only if it then carries over half of its best rate | 1,642 and 1,442 |

Those runs remembered a full line for 2 s. One second is enough for both scenarios below, and takes 0.6 s off the catch-up beside thin keepers.

## Results

| p99 wait on seeds 1 to 4, s | Before | With these rules | With cheaper repairs of gaps too |
| --- | --- | --- | --- |
| `thin-readers-turn-to-helpers` | 98 / 45 / 1.8 / 1.6 | 1.9 / 1.7 / 1.9 / 1.6 | |
| `slices-do-not-fit` | 43 / 70 / 60 / 44 | 21 / 62 / 29 / 20 | 18 / 17 / 17 / 17 |

On the fresh seeds 11 to 14 the final code has 2.1 / 1.9 / 1.7 / 1.8 s and 18 / 17 / 17 / 22 s, and keeps every promise.
The second seed's 62 s was a repair that crawled at a keeper. The oracle has 67 s there.
In `packer-over-the-limit`, with one chain and cheap repairs, these rules take the p99 from 7.3 / 0.40 / 2.9 / 0.38 s to 2.8 / 0.39 / 0.40 / 0.34 s.

## At the peak

| One run each, on seed 7 | Share of the line, p50 / p10 | Wait p99, ms | Longest wait, s |
| --- | --- | --- | --- |
| All of `peak-asleep-three`, without these rules | 0.40 / 0.17 | 700 | 4.4 |
| The same with them | 0.40 / 0.17 | 760 | **28** |
| 90 s of `peak-asleep` with no faults, before this round's work on speed | 0.53 / 0.30 | 227 | 1.1 |
| The same with all of that work | 0.51 / 0.27 | 228 | 0.8 |

The first two runs kept every promise. The last two were cut off before they had settled. So phones at busy keepers get the same share as before, but the rules gain nothing there, and the tail was worse.

**The wait of 28 s is not traced.** That build still remembered a full line for 2 s, and dropped its helpers at each return to a keeper. The suspects are a follower that takes its line for full,
and one that may not use helpers, since its slices are paused or it lacks a bundle under its top. The final code was not run at this size.
