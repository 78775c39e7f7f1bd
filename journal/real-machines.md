# Many machines

**The largest real run had 180,000 phones on 450 machines, and kept every promise.** At 2,000 members, real machines agree with the
simulator to within 6% on the p99. All of `kestrel.toml` has only been simulated: 400 phones need more than two of these machines' cores,
and no more than 2,048 cores could be had at once.

The machines were virtual, with AMD EPYC processors, 4 GiB a core and a 1,500-byte MTU. Their speed varies by up to a factor of 2, and
their network is a tunnel that runs on their own cores. Clocks were set against one machine before each run, and were up to 16 ms off again within
minutes, which blurs each wait by as much. Every row is one run. None is of a commit later than `46476fc`.

## 2,000 members against the simulator

`bench/scenarios/two-thousand.toml`: 300 messages/s, 10-20% loss, six kills a second, and a process for each phone.
Every promise held in every run, with about 18 million deliveries each. Each cell is real / simulated, at the same commit and seed.

| Commit | Machines x cores | Seed | p50, ms | p99, ms | Bytes a delivery | Catch-up p99, s | Median / worst machine busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `242fb4d` | **160 x 4** | 1 | 282 / 282 | 378 / 357 | 500 / 496 | 1.7 / 2.0 | 32 / 59% |
| `242fb4d` | **160 x 4** | 2 | 279 / 276 | 354 / 349 | 503 / 501 | 5.2 / 1.8 | 33 / 50% |
| `242fb4d` | **160 x 4** | 3 | 280 / 280 | 355 / 354 | 502 / 503 | 1.7 / 1.6 | 34 / 63% |
| `831bd89` | 69 x 4, just started | 1 | 267 / 258 | 476 / 332 | 530 / 530 | 2.3 / 1.8 | 59 / 83% |
| `831bd89` | The same, again | 1 | 255 / 258 | 359 / 332 | 530 / 530 | 2.4 / 1.8 | 57 / 82% |
| `460655a` | 95 x 4 and 10 x 2 | 1 | 276 / 282 | 466 / 354 | 498 / 496 | 3.0 / 1.7 | 33 / 95% |
| `460655a` | The same | 2 | 278 / 275 | 565 / 347 | 504 / 503 | 5.9 / 1.7 | 31 / 97% |

The first three rows went through the forwarder of `bench/`, and the others through the lab's own sockets. Three things differed:

- **New machines are slow at first.** The 476 ms comes from the first two seconds of sending, and had mostly gone when the same program
  ran again. I take it for memory and disk blocks being touched for the first time, but did not measure that.
- **A few crowded machines set the p99.** The ten two-core machines held a tenth of the members, and the worst took its packets 91 and 220 ms late.
  The median did not move.
- **A catch-up of over 5 s is a second kill.** Its p99 is the second slowest of 174 hits. Seed 2's plan kills one phone again 1.15 s after
  its restart, and brings it back at 4.6 s. A catch-up takes about 1.0 s simulated and 1.07 s real, so that phone presumably just makes
  it in one and not in the other. The two slow runs at 1,000 members have such a second kill too, and the third has none.

## Climbing kestrel.toml

`--scale`, `--together`, seed 1, and about 400 phones a machine. Each keeps its own socket, folder, keys and node. They share the Go
runtime, parsed bundles and signature checks. The busy channel has 300 messages/s at every scale, and 20 members on each machine.

| Phones | Machines x cores | Commit | Outside faults | Deliveries, millions | Promises | Busy channel p50 / p99, ms | p99 of channels 1 / 4, ms | Busy | Packets late, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 | 10 x 2 | `8a7e152` | No | 1.0 | **2,066,239 lost** | never | 68,157 / 4,702 | 88% | 267 |
| 4,000 | 10 x 2 | `24901bd` | No | 3.6 | Held | 10,125 / 40,895 | 4,104 / 3,219 | 86% | 82 |
| 28,000 | 69 x 4 | `831bd89` | Yes | 26.6 | Held | 262 / 4,243 | 590 / 856 | 60% | 1.3 |
| 40,000 | 95 x 4 | `24901bd` | Yes | 38.3 | Held | 293 / 862 | 561 / 874 | 57% | 1.2 |
| 100,000 | 250 x 4 | `a4d2cc1` | Yes | 94.3 | Held | 345 / 7,029 | 973 / 948 | 70% | 5.8 |
| **180,000** | **450 x 4** | `46476fc` | No | 172.7 | Held | **344 / 510** | **592 / 844** | 66% | 1.4 |

The targets are 600, 800 and 800 ms. Only the last run meets the first, and **every run misses the one for the smallest channels**.
The last two columns are the median machine's, from inside. The hosts saw more, since they also work for the tunnel: 95% in the last run.

The last run had `settle` cut from 180 to 120 s, to save machine time. A phone sent 0.076 Mbit/s and 28 packets a second on average,
and 4.6 Mbit/s at most. It took 0.6 MB. A delivery cost 592 bytes, and a killed phone caught up in 1.4 s (p99).

**How much of the wait is the test machine?** The simulator, given that run's busy channel alone (`two-thousand.toml --participants 9000`,
same commit), has a p50 of 307 ms and a p99 of 388. So about 35 ms of the median and 120 ms of the p99 come from the machines, the real
network, or the phones' other channels. I did not separate those. The worst machine took its packets 30 ms late.

### Faults from outside

These came on top of the file's own loss and kills, 7 s apart, from 20 s into the sending (27 s in the run of 40,000):

1. One machine lost power, with its unsynced writes, for 5 s.
2. One was killed for 5 s, and another paused for 5 s.
3. Seven machines were cut off for 10 s (25 for 12 s in the run of 100,000).
4. All links got 3% more loss and 10 ms more delay. In the run of 40,000 this came only after the last send.

Nothing was lost, duplicated, reordered, refused or left unconfirmed. Until the partition healed, the busy channel's p99 in each second was
about 330-700 ms, and up to 1.2 s in the partition's last seconds.

**Healing a partition stalls the larger side, and that is not cured.** In the run of 28,000 its median wait rose to 3.5 s, and took 8 s to come down.
The simulator did the same, so it was the protocol: the smaller side's carrier won ([overload.md](overload.md#when-a-partition-heals)).
The run of 40,000 looks better only because its partition healed in the last two seconds of sending.

The run of 100,000 had that fix, and stalled for longer: the median stayed at 5-7 s until the sending ended. Its simulated twin, a channel of 5,000,
has a p99 of 858 and 1,024 ms on two seeds and recovers in 3-4 s, at three times the usual upload. The machines probably had no room
for that, but the heal was also spread over 2.6 s and followed by the extra loss. No further run told these apart.

## Would a one-core machine carry 400 phones?

Not one of these. Over loopback, one core does ([cpu.md](cpu.md)), so I guessed that two would do here. But at the peak a machine sends and
receives about 12,000 packets a second. On one of the 450, the phones took 0.85 of a core and the tunnel took 0.95. Two-core machines were
saturated by the warm-up's joins already, so I did not try one core. Four cores were 57-70% busy.

That shortage found the worst fault of these runs. At `8a7e152` the busy channel collapsed within a second, and 180 s without a new
message did not clear it: each machine kept sending 10,000 packets a second or more into its own queue. Two thirds of the pairs had not arrived at
the deadline, which the judge counts as lost. The simulator had never shown it, since there each phone has a link of its own.
With the response to shared queues ([overload.md](overload.md)), the same run on the same machines delivered everything.

A rehearsal on one crowded host had failed in a like way at `5051d27`, with 491,211 pairs late, and then passed at `ebfd1d5` when
the host was quiet. That pass proved nothing about overload, as the first run here showed.

## The design

Machines share a command line and a start time, and nothing else. The seed gives each the same people, traffic
and faults, so no machine has to tell another who is down. The price is that `top-uploaders` cannot be picked.

Judging order needs each author's past, and the live pairs need every phone's catch-up. Carrying the past in each
payload would have changed the traffic, and whole records are too large: 80 bytes a delivery, or 29 MB a machine
for the busy channel alone. So the records stay, and four rounds of sheets go back and forth.

| How sheets travel | Cost |
| --- | --- |
| As files, to one judge (`examine`, `judge`) | Eight steps by hand, while all machines stand idle. One round's sheets were 245 KB each with ten slices. |
| **Merged up a tree over TCP (`confer`)** | One command. The 450 machines had their report within 8 s of the run's end. |

Both give the same report, which a test checks. Neither can judge a run that lost a machine's records.

## Getting the machines

Five starts of 8 to 100 machines were refused for these runs, and one of 10 was granted. That cluster then grew in steps: two were refused, two granted
in part and three in full. That is why the counts above are odd ones, and why the runs are of different commits.
