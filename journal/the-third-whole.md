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
