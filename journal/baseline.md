# The baseline

Commit `3859ce8`, tagged `baseline`, is the first whole version: every author publishes its own
messages, each cites all heads, and members flood them. All later comparisons are against it.

All figures are real: one process a phone, on one shared 32-core Firecracker VM, with
`skein-lab run scenarios/NAME.toml --seed N`. The five village seeds ran at the same time.

## village.toml

No promise was broken, nothing was refused, and nothing stayed unconfirmed.

| Seed | Deliveries | Wait p50 / p99, ms | Confirm p99, ms | Catch-up p99 after a kill / a pause, s | Upload, Mbit/s | Bytes a delivery | CPU s a million | Most memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 31,871 | 104 / 163 | 404 | 1.5 / 2.9 | 0.44 | 2,603 | 3,149 | 14.8 |
| 2 | 26,329 | 92 / 152 | 1,491 | 2.0 / 3.0 | 0.40 | 2,873 | 3,451 | 15.7 |
| 3 | 27,534 | 101 / 161 | 406 | 2.5 / 1.3 | 0.40 | 2,757 | 3,448 | 14.8 |
| 4 | 29,959 | 99 / 158 | 378 | 2.2 / 6.7 | 0.43 | 2,721 | 3,336 | 15.0 |
| 5 | 32,692 | 92 / 150 | 324 | 4.5 / 2.3 | 0.48 | 2,725 | 3,183 | 13.2 |

The waits are those of the 50-member channel. The CPU column is about twice what later commits of the lab
would measure for the same protocol, because this one woke each phone twice a packet
([real-processes.md](real-processes.md)).

## peak-small.toml

It collapsed within ten seconds and had not recovered by the deadline.

| Figure, seed 1 | Baseline |
| --- | --- |
| Messages sent | 13,600; replies need something to arrive first |
| Deliveries | 233,732 |
| Pairs lost, that is, not delivered 60 s after the last send | 2,472,668 (91%) |
| Duplicated, reordered, corrupted, falsely confirmed | 0 |
| Unconfirmed at the end | 12,506 |
| Wait p50 | endless |
| Upload offered to a 10 Mbit/s link, mean / max | 14.4 / 270 Mbit/s |
| Packets a second | 2,904 |
| Bytes a delivery | 92,477 |
| CPU s a million deliveries | 11,733 |
| Most memory | 40.5 MB |
| The machine | 99.6% busy; packets waited 1.8 s each for their node |

Two things gave out. Even with 30 members and CPU to spare, a flood at 300 messages/s offered 9.4 Mbit/s
in 2,670 packets a second from each phone (3,955 bytes a delivery, p99 1.6 s), which fills the uplink. And
at 960 µs a delivery, 200 phones need about 58 cores. So this run also shows how the baseline behaves when
overloaded: order and exactly-once hold, but it sends more the further it falls behind.

## peak.toml at 200, 2,000 and 20,000 members

Simulated, seed 1: `skein-lab sim scenarios/peak.toml --participants N --duration 3s --settle 3s`. The run is
that short because six simulated seconds at 20,000 took 2,000 core-seconds and 35 GB, and both were rising.
The tag's judge refuses the logs of the largest run, so that one has 2e38888, which changes only the recorder.

| Members | 200 | 2,000 | 20,000 |
| --- | --- | --- | --- |
| Wait p50 of what was sent in the first, second and third second, ms | 238, 500, 1,114 | 344, 1,245, 3,146 | 410, 1,802, endless |
| Wait p99 in the first second, ms | 541 | 3,408 | 1,311 |
| Mean upload offered in those seconds, Mbit/s | 6.2, 11.6, 13.9 | 5.3, 12.8, 16.5 | 4.7, 13.7, 14.7 |
| Most upload offered, Mbit/s | 47 | 119 | 96 |
| Messages sent | 887 | 844 | 797 |
| Bundles published | 1,199 | 1,947 | 2,255 |
| Bundles that came only after a request | 18% | 41% | 31% |
| Pairs not delivered 3 s after the last send | 13 | 5% | 35% |
| Duplicated, reordered, corrupted, falsely confirmed | 0 | 0 | 0 |

The 10 Mbit/s uplink gives out first, in the second second at every size, because a flood's cost for each
member does not depend on the size. What size adds is the feedback. A message takes longer to spread, so more
are concurrent, and authors must fold their heads into empty bundles, which are flooded too. At 20,000 there are
nearly two of those for each message. Even the first second, before the uplinks fill, has a median of 410 ms.
