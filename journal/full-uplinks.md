# What should relays give up when their uplinks are full?

In `market.toml`, 200 phones on 1 to 3.5 Mbit/s meet a burst that nearly fills them. We ran that burst without the faults. All figures are simulated p99 waits, in ms.

## The problem

Split by kind of NAT, the slow members were the symmetric phones: up to 90% of their bundles had to be asked for. Only public members can feed them, and those had 33 slots each, against about 15 on average.
A third of that went to children who could have gone elsewhere. In the burst their queues stood at 300 to 470 ms, pieces expired, and asking for them cost the same bytes again.

## What each change gains

The two halves used different seeds and lengths, so compare only within one.

| Seeds 1 and 2 | |
| --- | --- |
| Before | 2,335, 3,236 |
| **Parents of symmetric phones take only a fair part, by uplink** | 2,105, 2,269 |
| Every relay does | 2,286, 2,130 |
| That, and **a bundle is worth passing on for 12 hops, not only 0.6 s** | 1,778, 2,277 |

| Seeds 4 to 7, each change alone | | Mean |
| --- | --- | --- |
| Before | 2,036, 2,564, 4,276, 2,163 | 2,760 |
| **Parity that is probably needless goes last** | 2,044, 2,695, 2,875, 1,954 | 2,392 |
| **A relay with a queue sends a quarter of its unordered copies** | 1,950, 2,507, 3,932, 1,835 | 2,556 |
| **Slots go by the proven rate, not the one being tried** | 2,286, 2,384, 2,703, 2,044 | 2,354 |
| **Those three together** | 1,995, 2,154, 2,163, 1,872 | 2,046 |
| The three, and every relay takes only a fair part | 1,536, 2,032, 4,276, 1,798 | 2,410 |
| The three, and slots by uplink over the neighbours' mean | 1,503, 1,737, 5,063, 1,757 | 2,515 |
| The three, and a publisher keeps room for its stream to double | 2,015, 3,777, 2,294, 1,802 | 2,472 |

Capping every relay wins on three seeds and collapses on the fourth, where the carrier fell to two bundles a second. Our guess is that the refused orders went to it. It also made the small drawn worlds worse (median stretch 1.47 against 1.25).

**Parity for the first hop.** A weak carrier seeds each piece once, and what that hop loses is lost to everybody, yet nobody counted it. Counting it took the mean from 2,374 to 2,074 on three seeds, and from 2,888 to 2,666 on four fresh ones.
We had first dropped this, because it gained nothing after a mass death.

**Relays retired all at once,** 2 s into a stream, and left each child two stripes short. Now the colours take turns. With 600 phones that gave 731 and 659 against 774 and 659, and 8% fewer packets.

## Levelling the load, a second time

The collapse was not the cap's doing. It came whenever a phone with 1.0 to 1.5 Mbit/s carried, which was elected for being near. We saw that once we split each wait into the time to the carrier's bundle and the time from there.
These runs have the burst and the kills, and no partition. Each figure is the geometric mean of six seeds.

| | Seeds 1-6 | Fresh seeds 11-16 |
| --- | --- | --- |
| Unchanged | 3,560 | |
| A relay takes at most 1.1 times its neighbours' load, by uplink | 3,936 | |
| Not kept: the crew feeds fewer symmetric phones | 3,656 | |
| Not kept: later and smaller reseeds | 4,385 | |
| A carrier's cost counts its queue in a burst | 2,855 | 2,957 |
| That, and **relays take at most 1.25 times** | | 2,411 |
| Those, and the crew feeds fewer | 2,231 | 2,485 |

Before the burst, the median, 90th and 99th percentile of uplink use go from 30, 65 and 91% to 37, 51 and 68%. The fullest had been relays of rare colours. The mean upload rises by 4%.

**A full carrier sent every bundle twice.** Its seeds waited 340 ms behind the last bundle's reseeds, so their acks were late in turn. On 2.5 Mbit/s it published 55 kB a second.
A reseed now waits while acks keep coming. That took drawn world 7104 from 3,727 to 1,970 ms. Other seeds of it did not change, and six of the burst went from 2,321 to 2,519, nearly all through one seed.

**A stream at 1.5 to 2 times the peak rate** was worse off than a heavier one: relays stayed at their allowance until a slow average called it heavy. When a crowd's backlog was published, the median wait stood at 600 to 850 ms for seven seconds.
A queue now lifts the allowance from 1.3 times the planned rate. The median of that one run was then 240 to 340 ms.

## What is left

The first changes did not move the drawn worlds by much. The slowest have uplinks near 1 Mbit/s, where a bundle's time on the wire and the carrier's long gap are most of the wait, or radio outages, which take all of a message's hand-overs at once.
