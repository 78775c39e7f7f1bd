# What a light stream costs

A channel of 30 messages a second sent almost as many packets as one of 300. All figures are simulated, for each member.

| Messages a second | Where the packets went, each second, with 300 members | Change |
| --- | --- | --- |
| 3 | 27 walks, 11 orders, 11 pushes | A chance burst no longer calls for stripe links. That takes a working crew, or 32 kB in 4 s. |
| 10 | 42 pushes, 6 pings, 5 orders | Ties follow the loss and the channel's size |
| 30 | 182 pieces, 24 signed pieces, 10 pings | A bundle has a piece for each 450 bytes, where it always had 8 and their parity. A light stream gathers for up to twice as long. |
| 300 | 180 pieces, 27 signed pieces | Only the parity that the loss calls for |

| Messages a second | 1 | 3 | 10 | 30 | 100 | 300 |
| --- | --- | --- | --- | --- | --- | --- |
| kbit/s at ee477e0 | 11 | 58 | 134 | 307 | 528 | 1,177 |
| Now | 6 | 29 | 88 | 177 | 458 | 1,210 |
| Packets a second at ee477e0 | 6 | 39 | 74 | 231 | 260 | 270 |
| Now | 4 | 11 | 33 | 68 | 132 | 220-235 |

The bars for bytes are still missed at 3, 10 and 300 messages a second, and that for packets at 300. At the peak, with 2,000 members, the p99 is 357 ms on 1.15 Mbit/s, as before.

The economies cost time: 38 drawn worlds have a mean stretch of 1.55 with them, and 1.42 without.

| Also tried | Result |
| --- | --- |
| Let 2% of all bundles be short of pieces, not 0.7% | 6% fewer bytes at the peak, and a p99 of 387 ms against 352 |
| 1.7 unordered copies in a piece's first hops, not 2.5 | 379 ms against 352 |
| Everybody keeps links to the crew | `trickle` takes 133 kbit/s against 90 |
