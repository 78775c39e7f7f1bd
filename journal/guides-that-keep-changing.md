# How often should a follower be told of a new guide?

**The problem.** In [run 6](real-machines-with-the-feed.md#run-6-at-15357bb9-the-busy-channel-did-not-catch-up) the keepers sent each awake phone about 21 short packets a second, when no channel had a new message.
Those packets filled the phones' machines. A phone spent 7% of its CPU time on taking guides, so we blamed the guides' changes.
**That guess was mostly wrong.** The profile has about one guide for each read that was opened, and followers that had been turned away were opening three a second. But the simulator showed that changes do cost most of the packets of a crowd's join.

A guide names a channel's mirrors. Its seats review it five times a second, and each change went to every follower. In a quiet channel such a note is one cell, about two of parity and the reader's report.
While a crowd gathers, mirrors are added one by one. Under overload they also come and go.

## What we tried

The figures are simulated, from one seed: 2,500 phones join 12 quiet channels on 48 keepers of 20 Mbit/s. They count the first 30 s.

| Design | Guides told | Packets of streams, both ways |
| --- | --- | --- |
| Tell each change | 62,400 | 297,000 |
| **Double the pause from 0.5 s to 16 s** | 26,200 | 134,000 |

About 11,000 of those guides begin a stream, and no pause can save them. The wait's p99 was 195 ms before and 201 after.

A fixed pause of some seconds would be simpler. But when a channel first gets mirrors, its followers should spread at once. A busy channel needs no pause, since its guides share the packets of its bundles.

A phone now also ranks the mirrors anew only if the guide names other ones. We did not measure that by itself.

**What it costs.** A follower of a quiet channel can stay at a mirror that has been dropped. It then gets a refusal and asks the next, which takes a round trip or two.
One test had relied on the seats' overestimate of demand to get its fifth mirror, with the last of 24 newcomers. It now has 32 newcomers and waits 20 s, and passes with either design.
