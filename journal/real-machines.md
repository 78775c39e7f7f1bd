# Many machines

**No run of the lab on separate machines has been made.** The mode for it is built and has been rehearsed with
slices on one machine. So the figures for 2,000 members and more, and all those for a whole network, are
simulated. The only evidence from separate machines is the [independent check](independent-check.md), on eight.

## What was asked for

| Machines | Result |
| --- | --- |
| 100 with 4 cores | None could be started |
| 25 with 4 cores, 11 minutes later | The same |
| 8 with 2 cores, 10 minutes later | The same |
| 16 with 4 cores, 10 minutes later | The same |

I had guessed that the first was too large, but the
third was a size that had been granted half an hour before. I stopped there.

## The design

Machines share a command line and a start time, and nothing else. The seed gives each the same people, traffic
and faults, so no machine has to tell another who is down. The price is that `top-uploaders` cannot be picked.

Judging order needs each author's past, and the live pairs need every phone's catch-up. Carrying the past in each
payload would have changed the traffic, and whole records are too large: 80 bytes a delivery, or 29 MB a machine
for the busy channel alone. So the records stay, and four rounds of sheets go back and forth. With 400 phones a
slice, the rounds' sheets were 1.3, 245, 3.9 and 25 KB a slice. The second has one entry for each message sent, so it
shrinks as the same busy channel is spread over more machines. Whether it fits in 64 KB at 1,000 has not been measured.

## Would a one-core machine carry 400 phones?

No. Each of kestrel.toml's machines holds about 20 members of the channel at 300 messages/s. These runs are real:
400 phones a process with shared signature checks, on one shared 32-core VM, with a 60 s warm-up and 25 s of sending.

| Commit | Slices | Cores allowed a slice | Used at the peak | Packets late by | Result |
| --- | --- | --- | --- | --- | --- |
| `88f345b` | 2 | 2 | 1.3 | 2.3 ms | Every promise held; p99 793 ms in the busy channel and 159-635 ms in the others |
| `88f345b` | 4 | 1 | all of it | 834 ms | The busy channel fell behind and had not caught up 25 s after the last send |

A slice sends about 15,000 packets a second, and half of its CPU time is in system calls. Packets between real
machines cost more than loopback's, so I would use four cores a machine, and call three the least.

A phone took 0.4 MB, well within the aim of 2. Once its links stood, a quiet phone took about 0.35 ms of CPU a second
(the aim is 0.5). Forming the links took about 50 ms a phone. An earlier version, with most phones in one channel of 300, took 150 ms, much of it in forwarded
searches for neighbours, and 400 phones that started within 5 s on one core were still not delivering 40 s later.

The rehearsals found one more thing: the simulator named all 20 introducers in every invite, which holds 8.

## Rehearsals with faults from outside

**village.toml at 0.6, four slices** (two of them one process each), shortly after carriers landed. Two slices were killed
with SIGKILL and started again by the same command 3 s later, and one was stopped for 4 s. Every promise held in 18,193
deliveries, with a p99 of 453 ms.

**A hundredth of kestrel.toml: it failed.** Commit `5051d27`, 4,000 phones in ten slices, a 60 s warm-up, and `settle` cut from
180 s to 30 s. One slice was killed at 20 s and one stopped at 40 s, each for 5 s. The host was 91% busy, partly with other work.

| Seconds into the sending | 0 | 8 | 12 | 16 | 20 | 28 | 40 | 56 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Wait p50, s | 0.26 | 0.23 | 0.23 | 0.82 | 2.2 | 7.2 | 10 | 34 |
| Wait p99, s | 0.43 | 0.36 | 0.32 | 1.6 | 3.2 | 27 | endless | endless |

At the deadline 491,211 pairs had not arrived, which the judge counts as lost, and 1,666 messages were unconfirmed. Nothing
was duplicated, reordered, corrupted or falsely confirmed.

It tipped over before the first outside fault, presumably when the host ran short of CPU: packets were 48 ms late on the median
slice and 502 ms on the worst. But the machine does not explain why it stayed down. After the last send, each member gained
only 50-120 messages a second. A typical member's disk held 14,850 messages, which had come in 2,700 solo bundles and in 1,400
packed ones from 29 publishers, holding 24,000 copies. It also held 2,000 empty bundles and 400-600 heads. Late authors publish
alone, late members take over as carriers, and everyone folds the heads that result, so being late makes more work.

The same run at `ebfd1d5`, after the fixes in [many-heads.md](many-heads.md), kept every promise: 3,795,690 deliveries, and a p99 of
633 ms in the busy channel. But the host was only 21% busy, so this does not show that it now survives a shortage of CPU.
