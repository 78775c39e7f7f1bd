# How does a bundle get out of a thin uplink that is its only holder?

All figures are simulated. In `TestWeakUplinksRelayLessAndDelayNobody`, 12 of 50 uplinks fall to 0.4 Mbit/s as a stream of 250 messages a second begins.
The p99 wait from 5 s on must be under 600 ms. It passed on its own seed, and failed on 3 of 16.

## The problem

On those seeds the crew is among the weak. Its first 0.8 s of bundles are dropped by its own modem, and so are both reseeds. Then 49 members ask it for about 25 kB, which its line sends in half a second.
That took up to 12 s:

1. Askers took turns by the packet, so most answers expired half sent.
2. The queue held many answers with one bundle, and none with the next.
3. Askers went on waiting for it, for up to 4 s, after a fast neighbour had offered the bundle.
4. Its queue cut it off from the elections. It elected itself again, and published more.

## What we tried

Ten of 32 seeds were ever slow. One seed varies by a factor of three between similar builds, so only the last row is a sure gain.

| | Seeds of 32 over the bound | Worst p99, ms |
| --- | --- | --- |
| Unchanged | 2 | 1,489 |
| **An answer is finished before the next begins** | 4 | 2,068 |
| That, and no reseed while the uplink has a queue | 8 | Not all arrived |
| The first, and up to six reseeds that wait for the queue | 6 | 3,715 |
| The first, and the publisher sends the strongest neighbour all pieces | 3 | 1,325 |
| The first, and **a long queue holds each bundle once, and a new holder cuts the wait short** | 2 | 1,402 |
| Those three, and **a member with a far thinner uplink than its neighbours does not carry** (only the ten seeds) | 1 | 615 |

The first three cures get the stranded bundles out by 10.6 s on the traced seed, where some variants took until 18.5 s. They do not show in the p99 alone, because of the fourth cause.
We did not run the fourth cure without them.

**Our wrong guess** was that reseeding into a full queue is waste. Holding it back was the worst change of all. Probably the queue keeps a weak carrier from publishing more.
Asking the citing publisher at once, and offering late bundles that are not relayed, gained nothing that showed.

## What is left

The whole of `market`, with its faults, has a p99 of 4,375, 11,305 and 2,384 ms on seeds 941 to 943, against a target of 1,800.
On the worst, the carrier is killed a second after a heal. All adopt the small side's carrier, to which authors hand very little for 7 s. We have not found why.
