# A heal on real machines

**At 5,000 members, two of three runs with a 12 s partition had a p99 within 1.5 times that of a run without. The third had twice.**
The medians are 545 and 479 ms, a ratio of 1.14. At `ee477e0`, on the same machines, one pair of runs gave 2.9. No run broke a promise.

The problem was an earlier run of `ee477e0`, with a partition and a power loss. Its p99 was 2,769 ms against 530, and over 1% of the pairs waited until
the sending ended. [healing-under-load](healing-under-load.md) has the changes made since. These runs test them together, so they do not say what each gains.

## Method

Every figure here is real, and each row is one run. *New* is `5f2259e`, and *old* is `ee477e0`.

- **Machines.** 64 virtual ones of 8 cores, with a 1,500-byte MTU, running `skein-lab slice --together` and then `confer`. Their speeds differ by up to
  a factor of 2, and their network is a tunnel on their own cores. Clocks were set against one machine before each run, and had drifted by at most 4 ms.
- **Load.** `peak.toml` and `rush.toml` at seed 1, with 5,000 members and without the kills of top uploaders. Sending lasted 40 s, with kills throughout,
  after a warm-up of 40 s (60 s in rush). `settle` was 30 s. A run has about 60 million deliveries.
- **Partition.** Six machines, with 468 members, were cut off from outside about 11 s into the sending. Probes every 200 ms gave the times declared
  to the judge: 12.2 to 12.4 s. Runs 3 and 4 cut the same six, and runs 6 and 8 each cut others. The main carrier was on the larger side each time.
- **Warming.** A first run failed, because the script that set the clocks gave up on 14 machines. So run 1 was the first at full load.

## The runs, in order

| | Commit | Run | p50 / p99 / p99.9, ms | Upload, Mbit/s | Packets a second | Median / worst machine busy | Worst machine's packets late, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | New | peak | 310 / 479 / 2,294 | 1.15 | 207 | 48 / 74% | 106 |
| 2 | Old | peak | 294 / 421 / 520 | 1.14 | 243 | 47 / 71% | 6 |
| 3 | New | peak, partition | 313 / **973** / 2,073 | 1.23 | 244 | 44 / 72% | 15 |
| 4 | Old | peak, partition | 306 / 1,237 / 2,351 | 1.24 | 304 | 50 / 69% | 10 |
| 5 | New | peak | 300 / 404 / 508 | 1.14 | 205 | 44 / 65% | 3 |
| 6 | New | peak, partition, and a power loss at 31 s | 302 / 537 / 1,446 | 1.23 | 245 | 49 / 67% | 8 |
| 7 | New | rush, with the file's own partition | 349 / 772 / 1,147 | 1.32 | 280 | 53 / 72% | 19 |
| 8 | New | peak, partition | 301 / 545 / 856 | 1.24 | 257 | 50 / 70% | 14 |
| 9 | New | peak | 315 / 553 / 723 | 1.16 | 207 | 48 / 82% | 22 |

Every promise's counter was zero in every run. No send was refused or left unconfirmed, and nothing was declared missing.
In run 6 one machine lost its unsynced writes and was down for 5.6 s. Its members caught up in 3.0 s (p99).

Against the nearest run without a partition, the new commit's ratios are **2.03** (runs 3 and 1), 1.33 (6 and 5) and 0.99 (8 and 9).
Against its best run they are 2.41, 1.33 and 1.35. Runs without a partition differ by 37% among themselves: in run 1 one machine took its packets
up to 2 s late for four seconds, and in run 9 one was slow throughout. So these runs show no change in a steady stream's wait.
The new commit sends 15% fewer packets. An earlier rush at `ee477e0`, on other machines, had a p99 of 1,470 ms.

## The seconds after the heal

The heal is at about 23 s. The first figures are the p99 of the live pairs due in each second, in ms.

| Run | 23 | 24 | 25 | 26 | 27 | 28 | 29 | 30 | Worst second within the larger side, p50 / p99 | Smaller side's catch-up p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4, old | 705 | 1,933 | 2,490 | 2,294 | 1,737 | 819 | 516 | 459 | 980 / 2,400 | 7.8 |
| 3, new | 573 | 836 | 2,687 | 2,294 | 1,671 | 1,212 | 786 | 541 | 640 / 1,740 | 7.3 |
| 6, new | 705 | 590 | 1,802 | 1,278 | 803 | 901 | 557 | 467 | 480 / 700 | 8.3 |
| 8, new | 721 | 836 | 639 | 868 | 754 | 688 | 393 | 377 | 440 / 820 | 11.1 |
| 7, new, rush | 1,081 | 1,180 | 1,049 | 852 | 1,212 | 901 | 541 | 557 | | 11.2 |

**A slow catch-up flatters the p99,** because a member's pairs are not live until it has caught up. Run 3 had the fastest catch-up of the new runs and
the worst p99, with 82.6% of its pairs live against 80.7% in run 8. The column for the larger side does not depend on that. It and the points below come from
the apps' records, without replies or members that the file kills, in steps of 20 ms.

- **The smaller side's new messages wait until about five seconds after the heal.** In all three new runs, those written just after the heal took
  4 to 5 s to reach the larger side, and each later second's took about a second less. They cite the branch, so this fits a wait for its release. The old commit is no faster.
- **The heal fills the slowest machines.** For two seconds the larger side doubles its upload and sends up to three times its usual packets. The median machine goes from
  45% busy to about 70%, and the smaller side's busiest to about 90%. The slowest machines then take their packets 50 to 95 ms late.
- **In run 3 the larger side waited too,** in seconds 26 to 28. The carrier published 195 messages in second 27 and 433 in second 28, against about 290.
  That suggests that some of the branch was cited before the carrier had delivered it. It was not traced.
- **Nobody stayed behind until the load ended.** In the new runs the p99 was under 560 ms again by second 30. The old run's stall of 17 s did not recur either,
  though one machine's members were up to 5.8 s behind. So these runs cannot show that this stall is cured.

Two things are worse than at `ee477e0`, and neither is explained:

- The smaller side's catch-up took 8.3 and 11.1 s in two runs of three, against 7.8 in the one old run.
- The smaller side does not take up its share of relaying again. Fifteen seconds after the heal it uploaded 0.6 to 0.7 Mbit/s, and the larger side 1.3.
  At the old commit they uploaded 1.5 and 1.4.
