# What does a channel gain when servers carry?

A server came to carry only if it happened to be the carrier's neighbour. It then went by its own short round trips, published up to 31 bundles a second, and so raised every phone's packets. It seeded three relays of each colour, as a phone does.

Now a server dials the carrier, and is preferred for each place in the crew. All figures are simulated, with 1,600 phones and ten servers at 300 messages a second, on one seed. They are for seconds 6 to 9 of the stream.

| | p99, ms | Packets a second |
| --- | --- | --- |
| Before | 286-303 | 316-364 |
| Servers take the crew, and go by the phones' round trips | 303-311 | 229-239 |
| **They also seed up to one relay of each colour for every 40 members** | 253-262 | 230-252 |

Wide seeding saves 47 ms, which is one hop. The carrier had about 440 links. At 20,000 members it would seed 200 of each colour's relays, which we did not run.

With half of the phones killed, the worst spared p99 at the kill went from 1,376 to 573 ms, together with the quicker notice of dead relays.
On fresh seed 77 it was 491 ms at the kill, and 786 ms with 931 packets a second when those phones came back.

## Options that we did not build

- **A server issues a roster of its own.** Any member could then displace a working carrier with one flag. As it is, a false server only gets what a false standing already would, and is replaced in the same ways.
- **Standbys with as many links as the carrier.** Each such link costs its relay pings. They keep a quarter, and widen when they take over.

## Packets against the wait

`peak-kept.toml` at 2,000 members for 14 s, with the carrier killed once, on seed 1. The targets are 330 ms, 1.25 Mbit/s and 180 packets.

| | p99, ms | An ordinary second's | Mbit/s | Packets |
| --- | --- | --- | --- | --- |
| **Bundles 75 ms apart** | 293 | 242 | 1.38 | 231 |
| 115 ms apart, and fewer copies among relays | 342 | 303 | 1.23 | 185 |

No gap meets all three, so we kept the wait. In `rush-kept.toml`, halving the copies among relays saved 0.13 Mbit/s by arithmetic, and cost ordinary seconds about 50 ms.
A server now links to more relays and seeds each twice, which won that back. From 5,600 members it has no room for second copies.
