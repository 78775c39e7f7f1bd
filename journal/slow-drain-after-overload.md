# Why does a backlog drain more slowly than it did?

## The problem

`bench/cmd/goodput` gave a best goodput of 79 to 86 thousand deliveries a second, where [af7c9761 once had 105 to 109](overload-with-the-feed.md).
After 700 messages a second, some runs also still owed deliveries 70 s later. af7c9761 had needed 34 to 38 s.

**The first difference did not show side by side. The second was real, and [the last section](#the-cause-and-the-drain-without-it) has its cause.**

All runs are real unless marked: 480 phones and three keepers in one process, with 20 s of load. Other work shared the machine, and often the same cores.
The runs that measured only goodput ended 1 or 3 s after the load, and so were not judged.

## Goodput

Each pair ran at the same time, on four cores each. The figures are thousands of deliveries a second.

| Messages a second | af7c9761 | 396cfcd6, in the same order |
| --- | --- | --- |
| 200 | 73 | 63 |
| 300 | 82, 39, 51, 62, 80, 82, 72, 70 | 75, 66, 55, 73, 79, 80, 74, 71 |
| 450 | 72 | 71 |

So the machine made most of the difference. By their profiles, af7c9761 took 60 µs of CPU for a delivery and 396cfcd6 took 56, over three runs each.

The rules for [a follower's wait](a-followers-wait.md) do cost some goodput. [A patch to 396cfcd6](patches/switch-off-the-live-rules.patch) switches seven of them off, among them the 40 ms bundles,
the second for which a lag must last, sending ahead of a deposit, and reads beside links.

| At 300 messages a second | As released | With all seven off |
| --- | --- | --- |
| Goodput, four pairs | 67, 28, 71, 71 | 78, 52, 79, 80 |
| Bundles packed a second, in the last two pairs | 7 to 9 | 4 |
| Wait p50 / p99 with idle CPUs, ms (simulated, one seed) | 102 / 152 | 135 / 290 |

Switching them off gains about an eighth under overload, and doubles the p99 at all other times. So they stay. We did not find out which of the seven costs most.

## The drain

These runs had 700 messages a second. A walk is a holder's search through its log for what a reader with a gap lacks.

| Build | Cores | Bundles packed | A keeper's log, MB | Walks' share of the CPU after the load | Drain, s |
| --- | --- | --- | --- | --- | --- |
| 396cfcd6 | 6 | 239 | 4.2 | 37% | **Over 70**, with 74,663 deliveries owed |
| With the fix below | 6 | 260 | 4.25 | 21% | 66 |
| With the fix below, on another seed | 6 | 194 | 4.1 | 27% | 64 or more. We removed its records too early, so it was not judged. |
| With the fix below | 8, shared | 149 | 3.6 | 6% | 33 |
| Eight further runs, four of them with no other change than the fix | 4 to 8, shared | 76 to 151, in seven | 3.0 to 3.5 | Under 2% | 35 to 61 |

In the first run the phones were slow, and none that we looked at had stopped. Each of the last 14 still got messages in the last 5 s, and had half of the stream or more.
They got about 20 messages in 5 s for a while, and then a few thousand at once. The CPUs were busy throughout, and three quarters of the walking was done by phones that served other phones.

The slow drains came when the process had the most CPU during the load. The keepers then packed more bundles, and their logs were a fifth larger.
Our guess is that a second seat covers for a packer that is only slow, so that messages are packed twice and holders have two chains in different orders. Readers of slices then meet gaps, and each gap costs a walk.
That is not shown. Letting the second seat cover 0.1 s sooner did not bring the slow drain about, in one run with the fix and one without.

## What was fixed

A walk that [has lasted too long](bugs/long-walk-stalls-a-reader.md) ends once all that is lacking lies far down. To know that, it scanned its whole edge before each bundle. That scan took 17% of all CPU in the first run's drain.
The walk now keeps the lacking IDs in a sorted list, and finds the same bundles. `BenchmarkHastyWalk`, which is the worst case, went from 1,717 to 85 ms.

## What to try next

- Count the messages that are packed twice, and the gaps of readers of slices, to test the guess.
- Let a walk read a bundle's cites and message IDs without restoring its messages. Restoring took another 15% of the CPU in the first run's drain.

## The cause, and the drain without it

The guess was right. In one run, later seats packed 2,115 of 11,200 messages a second time, because they [took a late packer for a stalled one](one-chain.md). In the first run with that fixed, 3 of 12,200 were packed twice, and the drain fell
from 52 s to about 20 s. That build also had cheaper look-ups for parked bundles, and none of the later changes to walks or slices.

These runs are real, on four cores of a machine that did other work. The new build is a04614c7, which has those later changes. The first three seeds alternated with 0fe3b940.

| Seed | 0fe3b940 at 300 a second: goodput | At 900: goodput | Drain, s | New at 300: goodput | At 900: goodput | Drain, s | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 97 | 95 | Over 70 | 114 | 132 | 29 | 0.82 |
| 102 | 87 | 97 | Over 70 | 111 | 120 | 25 | 0.70 |
| 103 | 87 | 82 | 61 | 113 | 97 | 32 | 0.84 |
| 104 to 110 | | | | | 101 to 132 | 25 to 35 | 0.72 to 1.01 |

The ratio is the drain over the time that the backlog would take at 132,000 a second, which is the best goodput of any of these runs. So all ten meet the target of 1.25, and every promise held in all of them.
The load of 900 offers 341,000 to 374,000 deliveries a second, which is 2.6 to 2.8 times that best, and three times the median. A backlog drains at about 195,000 a second, since readers then get full batches and nobody sends.

Two other targets of this benchmark are still missed at that load:

- **Goodput is 73 to 100% of that best,** against 90%. We did not separate the machine's varying speed from the product's. A profile is flat: system calls take a quarter of the CPU, and no part of the protocol takes a tenth.
- **The slowest 1% of confirmations take 1.5 to 9.5 s,** against 1 s. The keepers share their cores with 480 phones, and each step of a deposit waits its turn.

At 300 a second, which is just over capacity, the drain takes 5 to 7 s, against 12 to 21 s before. That is 1.1 to 1.4 times the small backlog over that seed's best goodput.
