# The main job on real machines

**At 20,000 members on 256 machines, `peak.toml` had a p99 of 478 ms, but a healing partition raised it to 1.7 s in one run and 5.9 s in another.** Those heals also filled the machines' network.
At 5,000, a partition multiplied the p99 by 2.7 and 3.0, and after a fix by 1.3 and 1.7. At 2,000, Skein's p99 is half that of the gossipsub that is nearest in bytes.

Every figure is real unless it is marked, and each row is one run. Waits are in ms. Skein broke no promise in any run: nothing was lost, duplicated,
reordered, refused, left unconfirmed or declared missing.

## Method

- **Machines.** Virtual ones of 8 cores, with a 1,500-byte MTU: 64 for 2,000 and 5,000 members, and 256 for 20,000. Their speeds differ by up to a factor of 2, and
  their network is a tunnel on their own cores. Each new set touched its memory and disk once before its first run.
- **Size.** 78 members keep the median machine 38-48% busy in a steady peak. So 2,048 cores is the least that holds 20,000 under 50%, and it is also the most that we could have.
- **Program.** `skein-lab slice --together` and then `confer`. Clocks were set against one machine before each run. Where we looked, they had drifted by under 5 ms at its end.
- **Partition.** It is made from outside. One machine probes those that are cut off ten times a second, and declares the longest silence to the judge.
- **The carrier's death.** Slices cannot pick `top-uploaders`, so those faults were taken out of the files. Instead a program beside each slice reads the phones' meters,
  and kills the slice in which a phone has carried 130 messages or more in the last second. All its 78 phones are then down for 5 s, but the standby lives.

## 20,000 members

To save machine time, `settle` was cut to 20-25 s, and rush's warm-up to 60 s. A run has 178 to 238 million deliveries.

| Commit | Seed | Run | p50 / p99 / p99.9 | Confirmed p99 | Upload, Mbit/s | Median / worst machine busy | Worst machine's packets late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f3e7d75 | 1 | `peak.toml`; the carrier dies at 10 and 20 s | 346 / 478 / 575 | 940 | 1.21 | 48 / 67% | 4 |
| 953a4c8 | 2 | `peak.toml` for 40 s, with the faults below | 373 / **5,882** / 10,093 | 6,570 | 1.38 | 56 / 73% | 40 |
| 953a4c8 | 1 | `rush.toml` with its own partition; the carrier dies at 7, 20 and 33 s | 434 / **1,692** / 2,966 | 2,154 | 1.33 | 55 / 72% | 13 |

In the second run the carrier died at 5 and 34 s, 25 machines were cut off from 12 to 25 s, and another lost power at 30 s, with its unsynced writes, for 6 s.

**A steady stream holds, and so does a carrier's death.** Before the heals no second's p99 was over 640 in peak, or 730 in rush. **The heal does not hold.**

| Seconds after the heal | 0 | 1 | 2 | 4 | 6 | 8 | 10 | 12 | 14 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| peak with faults: p50 | 557 | 1,704 | 1,802 | 2,556 | 1,868 | 1,049 | 1,540 | 639 | 475 |
| p99 | 2,064 | 4,063 | 7,078 | 9,437 | 9,699 | 8,913 | 7,471 | 5,767 | 3,932 |
| rush: p50 | 1,180 | 1,343 | 999 | 590 | 541 | 442 | 442 | 483 | 426 |
| p99 | 2,359 | 3,277 | 3,342 | 2,556 | 1,671 | 770 | 918 | 770 | 573 |

- **Most of the wait is in spreading, and not at the carrier.** In the first seconds of peak's heal, the larger side's messages reached their first reader in about 150 ms, and the median one in 1.6 to 2.4 s.
  The larger side sent up to 760 packets a second a member, against 215. Some members were still seconds behind when the sending ended.
- **The machines' network was full.** A probe is no part of Skein, and counts as lost after 150 ms. After peak's heal, 173 of the larger side's 230 other machines had no answer from the first machine for over a second,
  and for 4 s in all at the median. In rush 73 did. None did in the steady run, or in the three heals at 5,000 that we looked at. The median machine was 75% busy then.
- **So these runs cannot say how much is Skein's.** Phones do not share a queue with 77 others. But it is Skein that more than triples its packets at a heal, and its next step is to send fewer.
- **The partition was declared too long.** The slow probes made it end at 33.7 s and not at 25.6. So the smaller side's pairs count as live later than they should, which flatters the p99,
  and its catch-up p99 of 10.0 s is about 18 s from the real heal. Losses, duplicates and order do not depend on that.
- In rush the smaller side caught up in 14.0 s (p99), against a target of 8.
- After the carrier's death at 34 s, its successor lasted under two seconds, and then the smaller side's former carrier took over. That was not traced.

## A heal at 5,000

The bar is a p99 with a partition within 1.5 times that without. `peak.toml` ran for 40 s, after a warm-up of 40 s, with a `settle` of 20 s. Six machines, with 468 or 469 members,
were cut off at 11 s for 12.1-12.2 s. The carrier was on the larger side.

| Commit | Seed | Run | p50 / p99 / p99.9 | Ratio | Smaller side's catch-up p99, s | Median / worst machine busy | Worst machine's packets late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c643660 | 1 | Plain | 306 / 449 / 549 | | | 44 / 72% | 6 |
| | 1 | Partition | 299 / 1,368 / 2,277 | **3.05** | 8.5 | 47 / 70% | 7 |
| | 2 | Plain | 290 / 371 / 472 | | | 38 / 61% | 2 |
| | 2 | Partition | 302 / 983 / 1,417 | **2.65** | 8.8 | 48 / 71% | 6 |
| 03549c7 | 1 | Plain | 287 / 361 / 459 | | | 43 / 62% | 2 |
| | 1 | Partition | 293 / 481 / 897 | 1.33 | 7.5 | 48 / 66% | 4 |
| | 2 | Plain | 291 / 404 / 484 | | | 40 / 71% | 4 |
| | 2 | Partition | 298 / 674 / 1,536 | **1.67** | 7.9 | 46 / 82% | 100 |
| | 3 | The carrier's machine killed twice | 298 / 450 / 600 | | | 46 / 77% | 14 |

**One pair of two meets the bar.** In the other, one machine, with 1.6% of the members, was overloaded from the second second on, long before the cut. It took its packets up to 819 ms late,
and the p99 of that second was 1,933. That is enough to set the run's p99, but we did not repeat the run, so it stands as a miss.

### Which pairs waited

The apps' records give each message's first arrival anywhere, which tells a wait at the carrier from slow spreading. At c643660, counted from the heal:

| Seconds | The larger side's messages | Cause |
| --- | --- | --- |
| 0-2 | A median of 460-580, against 280 | Everybody fetches the branch, and sends two or three times the usual packets. The median machine is about 70% busy. |
| 2-5 | In the worst seconds a tenth to a half wait at the carrier, up to 2.4 s | Their authors cite a bundle that the carrier still keeps parked |
| 4-6 | A median of 550-930 | What waited leaves in bundles of 100 messages and more |

A trace showed that the smaller side had found no steady carrier, and that its branch was over 200 bundles, most with one message. The larger side's carrier took 3 s to fetch it, and kept each part parked for 1.8 s more.
Meanwhile its own bundles fell from 20 messages to as few as 2, until the timer of one more parked bundle ran out.

So members had delivered something before the carrier. One way is plain from the code: when the stream cites a message that a member has only inside a parked bundle, the member delivers
that whole bundle. The carrier may have had the message by itself. We did not prove that this is the only way, so the cure does not depend on it.

### Options

These runs sent for 26 s, with the cut at 4 s, so the heal weighs more. The first was on other machines than the rest. The simulated twin has 3,000 members, on seed 1.

| Change | p50 / p99 / p99.9 | Worst second's p99 | Simulated p99 / p99.9 |
| --- | --- | --- | --- |
| None | 307 / 1,430 / 1,794 | 1,835 | 459 / 1,151 |
| The carrier releases a bundle when a fifth of the hand-overs from current authors wait for a dep | 317 / 676 / 1,495 | 1,278 | 449 / 596 |
| **Also: what lies far under a flowing stream is fetched as history, and not as live repair** | 308 / **594** / 1,368 | 1,032 | 420 / 528 |
| Also: offers every 150 ms and not 60 (120 simulated), no spare piece for an offered bundle, and on real machines a 40% longer wait | 302 / 686 / 1,589 | 1,606 | 427 / 821 |

The second change is small enough to be noise in one run. We kept it because it gains in both columns, and halves the live answers in the first second, which go ahead of the stripes.
The third saved no packets. The simulator shows the same stall, but on fewer messages, so there it moves only the p99.9.
03549c7 also has 9610618, which lets a relay send a burst at once. The figures of the first table are of both.

An earlier rule let the carrier give in when many authors were waiting, and [was removed](healing-under-load.md) because the smaller side's authors set it off. This one counts a share of recent hand-overs,
and only from authors within 12 bundles of the carrier's top.

### What is left

- For two seconds after the heal the median is still about 450, and 2-4% of the members fall up to 2 s behind when the branch is released.
- The smaller side's searches flood the larger side at the heal: up to 156 frames a second from each member.
- The smaller side still does not take up relaying again. Seven seconds after the heal it uploads 0.3-0.4 Mbit/s, and the larger side 1.3.
- In a rehearsal with 312 members on four machines, at c643660, the carrier's machine was killed with a quarter of all members. The stream stalled for up to 5.6 s. That was not traced.

## Against the tuned gossipsub, at 2,000

`bench/scenarios/two-thousand.toml` with a `settle` of 15 s, at 03549c7, with a process for each phone. The first two rows took turns on seeds 1 to 3.
`tuned` turned out to spend fewer bytes than Skein here, so two larger meshes followed, on seed 1.

| System | p50 | p99 | Bytes a delivery | CPU s a million | Most MB | Lost | Out of order | Median / worst machine busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Skein | 271 / 287 / 276 | 351 / 366 / 348 | 485 / 498 / 508 | 172 / 171 / 179 | 21-22 | none | none | 38-41 / 63-68% |
| `tuned`: a mesh of 3-4 | 745 / 752 / 741 | 1,298 / 1,319 / 1,298 | 299 / 307 / 303 | 188 / 182 / 185 | 40-41 | 1.9-2.1% | 44-45% | 32-34 / 53-66% |
| A mesh of 5-6 | 445 | 705 | 612 | 260 | 41 | 2.1% | 20% | 53 / 74% |
| A mesh of 8-10 | 372 | 571 | 1,120 | 336 | 42 | 2.1% | 11% | 70 / 83% |

Skein's p99 is 3.6-3.7 times better than `tuned`'s, for 1.6-1.7 times the bytes and about the same CPU. Against the mesh that is nearest in bytes, which spends a quarter more, it is 2.0 times better.
Against the largest it is only 1.6 times better, on 43% of the bytes, and that run's machines were crowded. **No setting gives Skein 2x on wait, bytes and CPU at once.**

Gossipsub's losses are about what is sent while a phone is down. Skein fetches that later, so over all delivered pairs its p99 is the worse: 2.9-3.4 s against 1.3.

## Not run

`kestrel.toml` was not rehearsed on real machines. These runs took 767 core-hours, of which 255 went on starting 256 machines twice and copying the programs to them.
