# Why was a long catch-up slow on a fast line?

**Problem.** 180,000 messages took 7-10 s on loopback, and 42-49 s from one holder at 15% loss and a round trip of 90 ms. At 600 ms a catch-up barely outran the stream.
The asker's window was the suspect. It was one of seven causes.

**Result.** Real `skein node` processes, read over HTTP, by `bench/cmd/cost`. Three runs each, in turn or side by side, on five cores of a busy machine.

| Seconds | a80de10 | Now | Goal |
| --- | --- | --- | --- |
| Loopback, eight holders | 8.4 / 8.0 / 8.1 | 3.7 / 3.4 / 3.5 | 3.5 |
| One holder, 15% loss, 90 ms | 19 / 20 / 60 | 9.1 / 10.7 / 10.7 | 15 |
| The same at 600 ms | 70 / 72 / 78 | 30 / 33 / 97 | Well under 600 |

With one holder in the same process, on two threads and an overloaded machine, `BenchmarkCatchUp` took 4.7-5.1 s through the library, in place of 9.5-10.0.
Through `mobile`, whose run finds the holder's uplink measured already, it took 3.6-4.9 s in place of 5.8-6.1.

At 600 ms this benchmark did not show a80de10 as slow as had been reported, though the simulator did, with up to 240 s.

The run of 97 s was not traced. But in 1 of 24 further starts the first 48 packets lost only 6%, which was then taken for the usual loss, and the window was cut four times.
In a model of such a start, a tenth of the windows take over 30 round trips to open. Learning from the first 144 packets makes that 3. Learning anew after two or three cuts gave 17 and 23.
The first is kept. Six further real runs at 600 ms then took 34-45 s.

## Through loss

We printed both ends' state once a second in the simulator, and mended what that showed, one thing at a time. Seconds for three seeds, at 15% loss on an unlimited line. The phone's checks take 5.4 s.

| Each on top of the last | 90 ms | 600 ms |
| --- | --- | --- |
| Before | 41 / 42 / 29 | 162 / 81 / 240 |
| 1. History that overflows the buffer is queued again | 16 / 37 / 17 | 146 / 69 / 233 |
| 2. Random loss is told from congestion by a proper test | 28 / 30 / 21 | 52 / 54 / 52 |
| 3. The asker says that its catch-up is long | 26 / 21 / 13 | 47 / 47 / 42 |
| 4. A session does not give way to its own neighbour | 15 / 17 / 13 | 47 / 47 / 42 |
| 5. A straggler's only holder is asked again at once | 11 / 12 / 9 | 40 / 43 / 35 |
| Retries have spare pieces while the buffer is full | 11 / 11 / 10 | 36 / 39 / 33 |
| No more is asked for than would fit the buffer | 10 / 12 / 10 | 36 / 51 / 40 |

1. What was on its way overflowed the buffer behind one straggler. A session lists nothing twice, so the evicted bundles came by their cites, one a round trip. One such stall lasted 15 s.
2. The usual loss was the least of some noisy estimates, so it sank to 10%, and an ordinary batch then looked like congestion. The limit rose by 2% a batch. At 600 ms the window stayed near 20 KB for a minute.
   Now two samples are compared, and the limit rises ever faster. The row got worse at 90 ms, since a larger window met causes 4 and 5 more often.
3. A server held history to 4.4 Mbit/s until that had been used for a second, and did so again after every pause. The asker took that wait for a queue, and its window fell from 900 KB to 100.
4. After two lost comparisons a session made way for the next lead, which was from the same neighbour. The new session listed what was known, and was then rested for that waste.
5. After an odd number of silences the holder was shunned until the next review of the queue, a second later.

The last row costs time at 600 ms, but cut the bytes for each message from 418 to 348 at 90 ms (real). The buffer of 30,000 messages is now the bound there: the unluckiest of 2,000 bundles takes about seven tries.

**Short queues.** With 20 ms of queue and 15% loss, a line shows congestion only as more loss. Medians of 15 seeds give the share of the line that is used, and the bytes sent for each that had to be (1.41 with a long queue):

| Line, Mbit/s | 2 | 4 | 10 |
| --- | --- | --- | --- |
| Before | 0.35, 1.56 | 0.56, 1.42 | 0.27, 1.43 |
| Excess from 1.5 standard deviations | 0.33, 1.59 | 0.46, 1.52 | 0.41, 1.53 |
| **From 1.25** | 0.34, 1.57 | 0.41, 1.45 | 0.35, 1.43 |

The old figure at 4 was luck: the server's allowance happened to match the line. So change 3 applies only once the uplink has carried more than the allowance, which gives 0.51 and 1.43 there.
Learning the usual loss from every batch after a cut lost, with 1.63, since the first cut seldom goes far enough.

## A cascade of cuts

One of three further real runs at 90 ms took 31 s. Many simulated seeds then showed two kinds of slow start. With 10 ms of jitter, 7 of 60 catch-ups of 20,000 messages took 24-45 s in place of 7.
Printing each batch showed why. After a cut, the usual loss was learnt only from batches that did not exceed it, so it sank from 15% to 4%, and cut followed cut.
Overtaken packets made it worse, since each counts as lost in one batch, and as a gain in the next.

Seconds for 20 other seeds, as the median and the most:

| | 30 ms of jitter | 10 ms, and loss in outages of 20 ms |
| --- | --- | --- |
| Before | 27, 67 | 8, 11 |
| A lone bad batch counts with the next, and a batch waits 24 packets for those that were overtaken | 16, 31 | 8, 12 |
| **And cuts count as vain until the window has grown back** | 15, 31 | 8, 12 |
| The second row, with long gaps counted as loss | 15, 21 | 14, 115 |
| The third, with late packets from long gaps left out | 16, 25 | 9, 153 |

The slowest of the first 60 now takes 14 s. On a short queue at 15% loss the median sends 1.44 times what it must, in place of 1.42, and the worst tenth 1.55 in place of 1.46.
Letting a batch's loss go below zero was our first guess, and made a sixth of the seeds take 28-180 s.

**The other kind** hit 3 of 37 real starts, and cost each about 12 s. History filled the holder's link before any stamp had found it idle, so the link was never calibrated, and the pace grew by only half each second.
Whether a stamp met a queue was judged by the rate proved at the time. Now it is judged again as that rate grows. Of 150 simulated catch-ups of 8,000 messages, the slowest took 8.9 s in place of 11.5.
In 27 real runs the first tenth of the history then took 3.2-6.8 s, where such a start had taken 11-17.

## After an outage

A member that lost 0.7 s of a stream waited for the next piece, compared logs with its sender, and fetched. Simulated, the mean over 14 seeds of the median time until it reads again:

| | ms |
| --- | --- |
| Before | 276 |
| Ask for a short listing live; or of more neighbours; or with thrice the window | 274; 284; 273 |
| Compare with the nearest relay | 250 |
| Compare on the first packet of any kind | 246 |
| **Both** | 241 |

## On loopback

Real, one run each, on a busy machine.

| Each on top of the last | Eight holders | One holder | µs a message |
| --- | --- | --- | --- |
| Before | 10.2 s | 13.4 s | 72 |
| 6. Signatures are checked 600 at a time, off the mutex | 5.6 s | | 44 |
| Changes 1 to 5 | 3.5-3.8 s | 9.2 s | 35-38 |
| 7. A link with a round trip under 12 ms counts as calibrated | | 4.1 s | 36 |

A link that comes up under load may be hiding a queue, so its proofs go by a whole second's average, and its rate grew only 2.4 times a second. So short a round trip can hide nothing.

Signatures are still 45% of the CPU, and half of that is unpacking points. The library caches keys only at 1.7 KB each, too much for 20,000 authors. Four threads in place of two gave 4.9 s against 5.6, and
`GOGC=300` gave 4.6 s for 36 MB more, so neither was kept. Commits need no spacing of their own, since the batches space them.

**Cost.** More is on its way and parked, so the most memory of a catch-up rose from 37-51 MB to 52-65. At 15% loss a holder sends 315-400 bytes for a message, in place of 280-325, of which the seal explains 20.
