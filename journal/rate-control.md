# One scheduler, and which rate controller

[docs/network.md](../docs/network.md#pacing) describes the result. [pacing.md](pacing.md) and [overload.md](overload.md) are the
story of what it replaced. All figures are simulated.

## The problem

Nine detectors each answered "is it overloaded?" for some callers, and each was wrong in some world. With 300 ms of jitter and no
congestion the p99 wait was 54 s, because jitter passed for a jam. With uplinks of 0.38 Mbit/s nothing was delivered after 30 s.
Callers asked "may I send?" in five ways, and what had to be sent went on credit, so nothing bounded a node's rate.

Now callers only say what a frame is for and how long it is worth sending.

## The test bench

A whole channel is a bad place to judge a controller, since every other part reacts to it. So `pace/rig_test.go` puts real
meshes and schedulers on modelled lines, with a synthetic load: a burst every 70 ms, as stripes come, to neighbours that
answer once a second. The whole table takes ten seconds. It found most of the faults below. The two worst were found only in a
whole channel, and the bench could not have shown them, since it has no queue on the way back.

## Three controllers

All three get the same samples, the same jitter estimate and the same three-neighbour rule. They are side by side in 57e8bbd
(`go test ./internal/proto/shared/pace -v -design N`).

- **Delivery rate**, like BBR's estimate: on a standing queue, cut to what the line carried, pause until it has drained, and climb slowly near that knee.
- **Standing queue**, Copa's rule: each round trip, move towards the rate that keeps 3 KB in the queue, ever faster in one direction.
- **Gradient**, TIMELY's rule: slow down in proportion to how fast the queue grows, or to how far it is over 100 ms.

Ranges are over eight seeds. The first column is from 1726f79.

| Case | Delivery rate | Standing queue | Gradient |
| --- | --- | --- | --- |
| 4 into 2 Mbit/s: use; queue p95 | 95-96%; 58-66 ms | 70-84%; 117-178 ms | 91-98%; 122-198 ms |
| 4 into 0.38: slowest to find it; use; queue p95 | 0.4 s; 97-99%; 80-104 ms | 4.0 s; 75-92%; 196-202 ms | 3.5 s; 83-92%; 146-198 ms |
| 10 falls to 0.5; comes back | 1.7-2.0 s; 1.2-1.9 s | 2.7-3.3 s; 1.9-3.7 s | 2.0-2.9 s; 2.5-5.0 s |
| 32 kbit/s: found in; use; dropped | 3.0 s; 100%; none | 8-10 s; 83-89%; 5-7% | 2.8 s; 67-71%; 0-4% |
| Six senders, one queue: use; the least one's part; queue p95 | 97%; 0.65-0.77; 59-68 ms | 71-83%; 0.32-0.77; 132-199 ms | 92-99%; 0.19-0.39; 105-176 ms |
| Live frames beside history, p99 | 86-136 ms | 208-216 ms | 181-378 ms |
| The route gets 50 ms longer: frames dropped | none | 2,273-2,491 | 302-1,001 |

The comparison favours the winner, which had far more tuning. The rivals had two settings each. With steps up to 50% a round trip, not
15%, both followed a rising line sooner and kept the queue nearly full. Still, the reason for the gap is general. Delay says only that the
rate is too high, and once a 200 ms queue is full it says the same at 1.1 times the rate as at 10 times. The two rivals then walk down
blind, a step each 400 ms. The delivery rate says by how much. The other parts need that figure anyway, to size slots and pick carriers.

The rivals are much smaller, at about 70 lines for both.

## What each rule gains

Each row is what the bench showed just before the rule went in.

| Rule | Without it |
| --- | --- |
| Judge every latest part of a run, not the whole | A queue that grew slowly was never cut, since the run's first sample was barely over the target: 200 ms for good |
| Bytes from before a cut prove nothing | Dropped bytes counted as carried: 0.58 Mbit/s proved on 0.38 |
| The stamped packet's own bytes do not count | 41 kbit/s proved on 32, once the least delay was that of a full packet |
| Tolerate two packets' time | No packet on 32 kbit/s was ever "clear", so the rate never rose: about half the line used |
| A second cut takes at most a third, less what was dropped | Cuts of 10 to 30 times, from a window that held only the pause. With the next row, the shared queue's p95 went from 66-264 ms to 66-182. |
| No leap while climbing from a cut | One sender's burst proved the whole shared line, and it took it |
| Take back a cut | A pause of half the neighbours dropped up to 428 frames |
| A delay that a pause does not move is foreign | A longer route dropped about 2,200 frames in 12 s |
| Watch a path from its first history, and keep 2.5 s of tallies | A slow neighbour was found after 5 s, with its queue full |
| History stops gaining when a queue forms | Live frames' p99 was 106-150 ms, against 89-131 |
| History may pass the allowance after 2 s | In `long-split.toml` every phone sat at 4.4 Mbit/s for 40 s, on lines of 10 |

## Telling jitter from a queue

This took four tries. A queue delays all packets alike, so the test is that the least of n waits exceeds what jitter
would give once in ten thousand times. That needs a measure of jitter that queues do not inflate.

| Measure | What went wrong |
| --- | --- |
| The change from one sample to the next, less what a model of the line explains | On 32 kbit/s it read 640 ms, and the first cut came after 8 s |
| That, bounded by the change on the echoes' way back | It passed the bench. In `thin.toml` every uplink queues, so both ways read 50 ms, and only 16 of 30 members ever cut. |
| Bounded too by overtaking, between the two samples nearest in time | Samples that were sent together and came back together have the same delay by selection. It read far too low, and 300 ms of jitter dropped 160-550 frames. |
| **Overtaking by any of the last eight, for the whole node** | All 30 cut, and jitter drops nothing. One link alone has too few samples for this, so paths use the node's figure. |

Jitter that keeps packets in order, as a real radio's often does, counts as a queue here. The 300 ms that an unexplained queue must
last, and taking a cut back, are the only guards against it. Neither has met a real radio.

## Links that come up behind a queue

In `thin.toml` carriers claimed 110 to 144 KB/s on lines of 47. A new crew dials many links while its uplink is full, and each takes that
queue for its least delay. The election then picks whoever is most wrong. The first design had met this too, and we dropped its
guard, thinking that a quantile would do. Now a link proves a burst only after one of its stamps has met an idle line.
That alone deadlocked a server that was saturated from its first packet, so other links may still prove a one-second average.

## What whole channels showed

| Story | Cause | Remedy | Effect |
| --- | --- | --- | --- |
| A quiet channel beside an overloaded one, on 0.7-1 Mbit/s | Nobody had measured its uplink, so the first second overflowed it | Every node sends a train once it has four links, and an unfruitful train caps the limit | The busiest second fell from 2.3-3.0 Mbit to 1.1 |
| | The mesh's walks were 109 packets a second, and bypassed the scheduler | Four steps a second on a full uplink | The quiet p99 on seed 1 went from 899 to 682 ms. At first this left an overloaded carrier with four links, so its walks are exempt. |
| | At 10 messages a second it took the other channel's backlog for its own, and elected a crew | Count only its own backlog, and a burst only above the calm rate | 435-545 ms on the four seeds of six that no longer elected one |
| Lines that fall from 10 Mbit/s to 0.4 | A thin line drains between bursts, which passed for a stall, and cuts were taken back for 5 s and more | A cut stands if its queue dropped packets or came back | The story passes on most seeds |
| Four busy channels | One allowance did not hold them | Half as much again for each further one | A p99 of 6.5-10 s became 2.4 s at most, on eight seeds |
| Sixty members behind six queues that count packets | Searches for bundles that were only late were 365 frames a second | A member begins with three searches | About 55 a second |

The last story still misses its 30 s: on all of eight seeds at bcf0284, and by 2 to 4 s where that was timed. After the first 4 s the queues are nearly full and drop under 5%,
so the controller does its part. What they carry is mostly repair: about 600 solo messages are flooded in the first 2 s, half of all packets are
dropped then, and members fetch those messages one by one, at 80 requests a second each. The controller is also slow there. Each path crosses two of the six queues, so packets to different
neighbours overtake each other, the jitter reads 80-100 ms, and cuts come 3 to 6 s apart. The stream's brake then sits at its least rate,
though the load is repair. Doubling that least rate changed nothing. Overtaking within one link would tell the two apart, but stamps are too far apart for it.

Holding solo messages to the fallback rate for the first 16 round trips of a burst, while a crew is elected, passed that story on three seeds of
four, and the story of a threefold overload on all four. But where lines have room the wait is dearer than the flood: world 8 went from 758 ms to 2,916, and
the peak at 300 members from 509 to 610. It was not committed.

## The baseline

The least delay on the way out used to be a windowed minimum, to follow drift. A clock that stops breaks that for a minute. The way out
cannot have queued longer than the round trip exceeds its least, so the baseline is now only clamped to those bounds, with no timer.

## Rejected

- **A window, as in TCP.** It needs an ack for every few packets on every link, and most of a relay's links are one-way.
- **Trains by dispersion at one receiver.** Its downlink, or 10 ms of jitter, hides anything over a few Mbit/s. Padding goes to some neighbours and stamps to others.
- **Slow start for live frames.** A carrier needs 3 Mbit/s in its first round trip. Only history starts low. The price is one overflow on a thin line that has not been probed.

These three were rejected by reasoning, and not built.

## Which rules can go?

The package had 1,876 lines, and we wanted 1,300. We put 41 rules behind switches, ran the bench with each off, and then whole channels.
`thin.toml` is the sharpest of those: the geometric mean of its p99 is 1,362 ms over 24 seeds, and 1,300 over 64. Single rules differ by about 5% by chance.

| Rule | Without it | |
| --- | --- | --- |
| Trains; the probe for a roomy uplink | A server is held to a phone's allowance, on 6 or 7 seeds of 8 | stays |
| A controller for a path; starting one at its first history | 32 kbit/s is not found in time, on all seeds | stays |
| The sender's slow start for history | Live frames on 0.7 Mbit/s wait up to 338 ms, not 113, and 32 kbit/s is found in 15-18 s, not 3. So history stays paced at both ends. | stays |
| History may pass the allowance; a foreign delay; jitter on the way back | Their bench tests fail on all seeds | stay |
| The wait for a stall; taking a cut back; a second cut's floor; the cap on a delivery rate; two proofs of eight; the count of arrivals | Bench tests fail on 1 to 4 runs | stay |
| Calibrating a link on an idle line | thin 3,289 ms (median of 8), with refused sends | stays |
| An uncalibrated link proves only an average | thin 2,436 | stays |
| Overtaking bounds the jitter | thin 2,360 | stays |
| A calibrated link overrules another | Nothing alone, and 1,490 against 1,340 once eleven small rules were off too | stays |
| A cut that came back is sure; a deeper cut after a long queue | 3% of thin's p99, and 1.4% of its upload | stay |
| Two witnesses on a limited line; the cap on one sample's jitter; no train after a cut or while frames wait | Live messages beside history on thin uplinks: 363 ms against 330, for the four together, with the six below off (40 seeds) | stay |
| The floor for a sender with little in the queue; fair steps; no leap while climbing | With other small rules off: 32 kbit/s takes 6.3 s, and the least of six senders gets 0.44 of its part | stay |
| Repeating trains, their cap on the limit, believing a queue behind one | thin 1,586 with all the small rules off too. Not separated. | stay |
| A link is calibrated on a fast line only if another shows it clear | The same figures in thin and in the story that it was written for | **deleted** |
| Six small ones: an urgent stamp on each packet while most are dropped, larger steps after a deep cut, a second correction for drops, the knee above the run's rate, a cap on proofs behind a queue, jitter measured within the run | Nothing that we could measure | stay, with no test |

The last six are 20 lines. Without them the story of a quiet channel beside an overloaded one fails on its three seeds, at 735 ms against 600.
Over 24 seeds, 8 are above that bound without them and 9 with them. So the story is what needs work, or the first second on such a line.
`rules_test.go` has a test for each of the other rules that the bench does not hold.

Our wrong guess was that rules which no test needs are idle. Most are guards that overlap: each can go alone, and the loss shows only when several do.
A package of 1,300 lines would need another design. The queues and the scheduler alone have over 1,000.

## A proof that lifts the allowance

At the peak, about 1% of phones on 10 Mbit/s proved over 20, and so lost their allowance. A burst of 12 KB waits 10 ms on such a line, and 10 ms of
jitter can hide all of that. With 1,000 members the most upload was 4.7 to 8.7 Mbit/s over four seeds.

Counting at least the jitter's whole spread as waited, in every proof, cost the trains too much: 7.2 Mbit/s proved of 10, and 264 of 1,000.
So only a proof that would lift the allowance counts it. The most upload is now 4.8 to 4.9 Mbit/s, and the wait is unchanged.
