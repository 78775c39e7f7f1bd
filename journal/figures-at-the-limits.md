# What did the work on the limits gain, and what still stands in the way?

The table of [where the time goes](where-the-time-goes.md) is the state before this work. In each cliff the machines waited or repeated work, so the changes are to how they coordinate. No run at full size has followed them yet.

| | 0fe3b940 | Now | Target | Each change by itself, and what is in the way |
| --- | --- | --- | --- | --- |
| `peak-asleep-triple`, p99 (simulated) | 68 s | 0.67 s | 0.8 s | [A full fleet](sharing-a-full-fleet.md) |
| `peak-asleep-three`, p99 (simulated) | 786 ms | 415 ms | 450 ms | The same |
| `peak-asleep`, the worst second (simulated) | 0.7 to 1.6 s | **0.98 s** | 0.7 s | The same |
| `peak-asleep-outage`, the worst second at the death (simulated) | 6 s | **2.1 to 2.8 s** | 2 s | [The fleet dies and returns](the-fleet-dies-and-returns.md) |
| The same at the return | 14.7 s | 0.9 to **2.03 s** | 2 s | The same |
| `offline_outboxes_merge` (real) | 493 s | 21 to 42 s | 50 s | [Repairs](repairs.md), [merging outboxes](merging-offline-outboxes.md) |
| The drain, over the backlog at the best goodput (real) | Up to never | 0.70 to 1.01 in ten runs | 1.25 | [The slow drain](slow-drain-after-overload.md) |
| `packer-over-the-limit`, p99 (simulated) | 22 s | 0.3 to 1.1 s | 2 s | [One chain](one-chain.md) |
| `slices-do-not-fit`, p99 (simulated) | 56 s | 17 to 22 s | 25 s | [Slices on trial](slices-on-trial.md) |
| `thin-readers-turn-to-helpers`, p99 (simulated) | 90 s | 2.1 s | 3 s | The same |
| `upload-after-a-pause`, p99 (simulated) | 4.0 s | 0.4 to 0.5 s on eight seeds, and **0.8, 1.7 and 4.9 s** on three | 0.7 s | [The window](bugs/window-never-grows-after-a-pause.md) |
| Wakes with twelve heads, over those with one (real) | 0.33 | 0.89 to 1.02, if the phones are up to date | 0.8 | [Many heads](wakes-with-many-heads.md) |

The first column is the testers' figures, on other seeds. The second comes from the builds that each entry names, and not from one commit.
The fixes after the seventh release had made two of these worse before this work began: at 98400383 the return's worst second was 25 s, and `peak-asleep-three` had 901 ms (simulated, seed 1).

## Three fresh seeds on one commit

These are simulated, at 1ba7599e, with the seeds 8801 to 8803. Every run settled and kept every promise. The later commits change only the order of some reads in a trim.

| | The three runs | Target |
| --- | --- | --- |
| `peak-asleep-triple`, p99, ms | 539 / 631 / 600 | 800 |
| `peak-asleep`, p99, ms | 221 / 261 / 231 | 300 |
| Its worst second, ms | 573 / 516 / **705** | 700 |
| `peak-asleep-outage`, the worst second at the death, ms | 868 / 1,999 / **2,064** | 2,000 |
| The same at the return | 1,475 / 1,475 / **5,758** | 2,000 |
| `packer-over-the-limit`, p99, ms | 528 / 342 / 327 | 2,000 |
| `slices-do-not-fit`, p99, s | 15.6 / 17.4 / 16.8 | 25 |
| `thin-readers-turn-to-helpers`, p99, s | 1.2 / 2.2 / 2.4 | 3 |
| `upload-after-a-pause`, p99, ms | **1,503** / 464 / 453 | 700 |

The return on seed 8803 and the first seed of `upload-after-a-pause` are not traced. The three runs of `peak-asleep-three` had not ended when this was written.

## Overload, old beside new

These are real runs of `bench/cmd/goodput` on an otherwise idle AMD EPYC, with 480 phones on four cores, six runs at once. 0fe3b940 and the new build ran alternately. The new one is 7cdb0b87 with [a short read leaving whole](sharing-a-full-fleet.md), as it does today.
The figures are by seed, from 602 to 607.

| | 0fe3b940 | New |
| --- | --- | --- |
| Goodput at 95,000 offered, thousands a second | 56 / 59 / 67 / 73 / 71 / 75 | 81 / 80 / 87 / 87 / 90 / 86 |
| At 190,000 | 70 / 61 / 79 / 78 / 79 / 85 | 97 / 93 / 105 / 109 / 104 / 110 |
| At 350,000 | 67 / 65 / 73 / 80 / 84 / 74 | 95 / 91 / 113 / 110 / 104 / 105 |
| Seconds to drain after 350,000 | 43 / 61 / 59 / 53 / 60 / over 70 | 36 / 36 / 29 / 28 / 30 / 27 |
| Confirmation p99 at 190,000, in seconds | 9.2 / 6.6 / 2.2 / 1.9 / 2.0 / 1.9 | 2.6 / 2.6 / **5.8** / 1.6 / 1.6 / **2.0** |
| The same at 350,000 | 18.4 / 18.9 / 17.0 / 3.3 / 3.9 / 4.2 | 10.3 / 5.0 / 3.1 / 2.0 / 2.3 / **9.7** |

The bold figures are worse than the old build's. Every promise held in all of the new build's runs. The old one's unfinished run still owed 5,400 deliveries.

## Channels with no keepers

They are no worse. These are simulated, with 0fe3b940 against b949e6da, on three ranges of fresh seeds.

| | 0fe3b940 | New |
| --- | --- | --- |
| `worlds groups`, geometric mean of the stretch | 0.93 / 0.98 / 0.84 | 0.91 / 0.97 / 0.82 |
| `worlds quick`, the same | 1.67 / 1.40 / 1.19 | 1.58 / 1.32 / 1.21 |
| `rates` at 300 messages a second: upload, kbit/s | 1,326 / 1,292 / 1,327 | 1,331 / 1,302 / 1,320 |
| Its p99 wait, ms | 328 / 295 / 344 | 319 / 303 / 311 |
