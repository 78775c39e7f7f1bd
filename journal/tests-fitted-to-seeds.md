# What to do when a change of format draws a test anew

Format 5 changed the size of a greeting, and so which packets each seed loses. Several tests on speed then failed, though the code that they test had not changed. All figures are simulated.

## How we knew that they were fitted

We ran each on more seeds, at the last release and after the change.

| Test | Seeds that miss its bound at a80de10 | After |
| --- | --- | --- |
| Trains measure 2, 10 and 1,000 Mbit/s | 16, 14 and 15 of 96 | 18, 22 and 22 |
| An overloaded uplink of 0.38 Mbit/s is kept full | 5 of 96 | 2 |
| 300 ms of jitter is no queue | 1 of 96 | 2 |
| Live messages go before history on slow uplinks | 2 of 36 | 3 |

The trains' test demanded all of 24 such runs, which a fresh draw gives about one time in seventy.

## The short queue: the system was fixed

A catch-up through a queue of 20 ms sent a median of 1.46-1.49 times the history, against a bound of 1.5. A trace showed why. After a cut the limit grew by 5% for each 48 packets, so it was back over the line's knee before two bad batches in a row could show. The loss that it caused there then raised the "usual" loss, to 16% on a line that loses nothing.

| Growth a batch | Sent, median (ninth decile) of 24 seeds | Of 24 fresh seeds | Use of the line | 180,000 messages at 30 members, seeds 11-14 |
| --- | --- | --- | --- | --- |
| 5% | 1.46 (1.60) | 1.49 (1.60) | 0.61-0.62 | 17.1, 15.0, 15.2, 17.1 s |
| 3% | 1.42 (1.49) | not run | 0.62 | not run |
| **2%** | 1.38 (1.42) | 1.38 (1.42) | 0.62-0.64 | 18.8, 15.5, 15.4, 17.3 s |

We took 2%. It costs about 4% of a long catch-up, where a cut for random loss now lasts longer, and spares the other programs on a line. With 15% loss nothing else changed.

## The trains: no fix was found

A train is so short that the jitter allowed for in a proof is a quarter of its time. The bounds on the rate and on the bytes both lie near the 85th percentile, so what helps one breaks the other. Misses of 96 seeds, at 2, 10 and 1,000 Mbit/s:

| Change | Misses |
| --- | --- |
| None | 18, 22, 22 |
| Begin a batch of proofs with each train | 18, 16, 22 |
| That, and trains of 50 ms; of 60 ms | 21, 10, 13; 90, 39, 12 |
| That, and go on after a gain of 1.2 | 26, 25, 35 |
| That, and 50 ms with a first train of 5 KB | 4, 6, 7 |
| Do not count a train's own queue as jitter | 3, 15, 27 |
| That, new batches, 47 ms and 5 KB | 3, 2, 15 |
| Stop by the train's length, and repeat a full one only while it could prove twice as much (seven settings) | 15-33, 11-44, 8-36 |

[The patch](tests-fitted-to-seeds.patch) has these behind switches. Two rows look like real gains, but they were tuned on these seeds and not tried on whole channels, and neither makes 24 runs in a row likely. So the pacer stays as it was. Its two tests now hold every seed to the bounds on safety and the median seed to the aim, and report the old demand, that every seed meets it, as an expected failure.
