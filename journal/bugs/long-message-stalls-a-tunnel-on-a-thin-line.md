# Long messages did not get through a tunnel on a thin line

**Found by** a tester, which was a model. An app stayed open behind a tunnel on 64 kbit/s with a queue of 1 s, and sent two messages of 60 KB and a short one. The line needs 16 s for that.
It took 69 to 151 s, or nothing arrived in 170 s, and the node opened up to 17 connections. At 32 kbit/s even a node with working UDP moved into a tunnel and stalled. All figures here are real.

**The causes,** from the sockets' counters:

1. The node's links wrote 84 KB in the first instant. Over UDP the router drops the excess at once. TCP sent it all into a queue of 11 KB, and then repaired that for 15 to 30 s, with up to three repeated bytes for each new one. Every later packet waited behind it. Keepers then did the same in the other direction.
2. One WebSocket message could hold 128 KB, and the reader passed nothing on until it had all of that.
3. Probes waited in the same queue. After 2.5 s the node found its tunnel poor or dead, and opened another, whose new address started the upload again.
4. Over UDP, a full line dropped the long probes and passed the short ones, which looks like a filter on size.

**What each step gave,** in seconds until the third message had arrived:

| Step, added to those above | 64 kbit/s | 32 kbit/s |
| --- | --- | --- |
| Messages of at most 3 KB | 85 | Over 100 |
| More patience while servers are heard and no probe has been answered | 59, over 100 | Over 87, twice |
| Not kept: `TCP_NOTSENT_LOWAT`, and refusing packets behind a slow write | 88, over 100 | Over 87, twice |
| The member bounds its unacknowledged bytes, and drops what has waited 1 s | 51, 53, 59, with 4 connections | Over 87, three times |
| The server does that too | 51, 53, 62, with 1 connection | 89, 96, 112 |
| For comparison, UDP with no tunnels | 38 | 59, 82 |

The low-water mark was a wrong guess: the harm comes from bytes that TCP has sent, and not from those that wait.

For the fourth cause, one keeper's long answer now vouches for its siblings' short ones, and probes go on for as long as the search does. With working UDP at 32 kbit/s, both of two runs had moved into a tunnel, and one delivered nothing in 150 s. Now none of four moves, and they take 67 to 103 s. Three of them still dialled tunnels in vain.

**Cost.** None showed on a fast line with a round trip of 90 ms, in four runs of each build side by side:

| Loss | Download | Before, s | After, s | Upload | Before, s | After, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 4 MB | 3.1-3.2 | 3.0-3.3 | 1 MB | 5.0-6.6 | 4.9-5.6 |
| 2% | 2 MB | 3.0-4.1 | 3.5-4.3 | 500 KB | 3.5-7.9 | 3.8-4.4 |
| 15% | 500 KB | 1.6-3.5 | 1.7-3.2 | 100 KB | 3.0-4.1 | 1.7-4.5 |

The server makes a write and an `ioctl` for each 3 KB, and its CPU time was not measured. A path that drops long packets to two keepers and not to the third no longer leads into a tunnel.

**What is left.** A tunnel still takes three to four times what the line needs, since the node uploads more than its messages and downloads them again. Behind a proxy that ends TCP, and for a browser's uploads, the bound has no effect. The simulator's tunnel does not model it.

**Tests.** `TestABurstHoldsUpAThinLineOnlyBriefly`, `TestAShapedStreamFillsItsLine`, `TestATunnelIsNotFoundPoorWhileItsProbesWaitBehindAKeepersPackets` and `TestOneKeepersLongAnswerShowsThatUDPServesThoseWithShortOnes`. The case is `cases/tunnels/long_message_leaves_on_a_thin_line.py`, whose limit of 64 s is close to those times.
