# Scaling

All figures are simulated, seed 1, one run each. No run on this page broke a promise.

## A phone's costs and the size of the network

`kestrel.toml` cannot show this, because scaling it also shrinks its large channels. In `growth.toml` a larger
network has more channels of the same sizes and rates, so each phone is in about three at any size.

`skein-lab sim scenarios/growth.toml --participants N --costs`, at 7d304f1. Means over the phones:

| Phones | 400 | 4,000 | 20,000 | 100,000 |
| --- | --- | --- | --- | --- |
| Messages received | 152 | 158 | 157 | 159 |
| Upload, kbit/s | 54.3 | 55.4 | 56.0 | 56.6 |
| Packets sent a second | 40.1 | 41.1 | 41.3 | 41.7 |
| Heap of the node, KB | 81.8 | 79.7 | 78.6 | 78.9 |
| Inputs to the node a second | 45.9 | 47.1 | 47.2 | 47.7 |
| Signature checks a second | 7.6 | 7.8 | 7.8 | 7.8 |
| The simulator's CPU, ms a second | 0.38 | 0.38 | 0.38 | 0.44 |
| Each of 20 introducers, kbit/s | 0.5 | 7.2 | 37 | 180 |

With 250 times the phones, a phone sends 4% more and receives 5% more messages. Only the introducers' load
follows the network.

CPU time is the weakest row. It includes the simulator, and leaves out ciphers, system calls and shared
signature checks. The last column also ran on 20 cores and the others on 4. So the exact counts of inputs
and checks stand beside it. Memory is the live heap with the nodes running, less that with them stopped.
Dividing the whole heap by the phones would have counted the simulated disks and the judge's logs.

## The wait and the size of a channel

`skein-lab sim scenarios/peak.toml --participants N --duration 8s`, at 7d304f1. Eight seconds keep the restarts,
but end before the first carrier is killed, which in the whole run at 20,000 adds about 35 ms to the p99.

| Members | 200 | 500 | 2,000 | 5,000 | 20,000 | 100,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Wait p50, ms | 245 | 251 | 284 | 304 | 335 | 360 |
| Wait p99, ms | 323 | 340 | 362 | 386 | 418 | 443 |
| Mean upload, Mbit/s | 1.23 | 1.22 | 1.22 | 1.21 | 1.20 | 1.19 |

Each doubling adds about 13 ms, so ten times the members add 44 ms, which is one hop.

## What gave out at 100,000 members and 1,000 messages/s

The first full run of `headroom.toml` (1b6ab3a) had a p50 of 1,171 ms and a p99 of 1,417, against 800. At 2,500
members the same code passed. I expected deeper floods. But timing each message before and after its publication,
at 15,000 members, gave 430 ms before and 275 ms after: a queue at the carrier. Its uplink holds about 27 full
bundles a second, and the stream needs 24. So any backlog stays for seconds, and three things made one.

1. Until authors notice a burst they publish solo messages, over 100 of them. Each is a head that the next
   messages cite, so for most of a second a full bundle held 20 to 30 messages, and not 42.
2. The carrier raised its allowance by the payloads offered, and did not count those cites.
3. A carrier short of allowance sends each stripe once. More are then lost, and its 57 neighbours ask it for them.
   Answers could run into debt and bundles could not, so in 300 ms it sent 295 KB of answers and one bundle.

| Members, seconds | Change | p99 before | after | Kept |
| --- | --- | --- | --- | --- |
| 8,000, 5 | With a backlog, send 1.5 copies of each stripe and not 2 | 782 | 893 | No |
| 8,000, 5 | The same, with 1 copy | 782 | 1,257 | No |
| 8,000, 3 | Count a message's whole size | 844 | 655 | Yes |
| 8,000, 3 | Also stop relaying a burst's solos, once a stripe has come | 655 | 588 | |
| 100,000, 10 | Those two (adaea98) | 1,417 | 1,110 | |
| 40,000, 3 | Also ration the answers of a carrier whose bundles are full (f43b679) | 1,364, in 2 s | 1,044 | Yes |
| 40,000, 3 | Also stop relaying those solos without waiting for a stripe (7d304f1) | 1,044 | 635 | Yes |
| 100,000, 10 | All of it | 1,110 | **647** | |

Fewer copies were my first idea, and only moved the wait from the queue to the spreading. They were not committed.
The rows for 100,000 also span other changes to the code.

Waiting for a stripe was the careful form, since a stripe proves that the carrier is alive. At 40,000 members it
comes too late. The price of not waiting shows when the ten top uploaders are killed at the very start of 600 messages/s
among 1,000 members: over 3 s, the p99 of three seeds rose from 2.4-2.6 s to 2.6-3.1 s. With three killed
80 ms in, one seed went from 1.3 s to 2.6 s, and two did not move. At 80 messages/s it was no worse.

Rationing at every size failed the story of an overloaded channel of 30, in which a straggler then stayed behind.
It now applies from 128 members.

On the last code (3470012), seeds 1 to 3 gave 655, 2,245 and 621 ms. A trace of seed 2's first four seconds shows almost
no deliveries in the second one: nearly all members were asking for something cited at the start of the burst. Which bundle that was, it
does not show. The carrier saw them 1.6 s behind and braked, and was left with a backlog of 1,300 messages. This is not fixed.

The carrier still has only about a tenth to spare at this rate. A faster channel needs a faster uplink under
its carrier, or a second carrier, which was not built.
