# Can a delivery cost half?

**No. A plain reader costs about three quarters of what it did at a80de10,** most of that by [running on one thread](one-thread.md). The first attempt, which this entry begins with, reached 0.88 to 0.99. Timer slack, one sync and 100 ms gaps had given 0.61-0.67 together in a trial. We had expected less garbage to do the rest.

All figures are real unless marked. They come from five cores of a virtual machine whose other cores were busy, and on which idle-priority work filled our own.
Earlier entries found that a [busy machine](cpu.md) makes wake-ups cheap, and so hides most of what slack saves. The comparison has yet to be made on an idle one.

| µs a delivery, three runs in turn | a80de10 | Now, sealed | Most memory, MB |
| --- | --- | --- | --- |
| Readers of `bench/cmd/cost`, with keyed sends | 113 / 113 / 109 | 93 / 100 / 120 | 25.7, now 28.8 |
| `fifty.toml` for 30 s | 179 / 181 / 195 | 167 / 184 / 179 | 20.0, now 25.1-25.6 |
| `peak-small.toml` for 30 s, with 70 members | 171 / 152 / 155 | 154 / 148 / 148 | 22, now 26.4-27.8 |

So the limit of 25 MB is missed too. Of a lab phone's memory, 7.5 MB is its own and 15.8 MB is the mapped program and C library. In `skein node` those are 8.5 and 20.7.
This kernel maps nearly all of a program, so each feature counts whether or not it runs.

## Each change by itself

Readers, with the variants side by side. Identical code differs by about 5%.

| Change | CPU | Cost elsewhere | Kept |
| --- | --- | --- | --- |
| Timer slack of 5 ms | 0.76-0.83 | A call that blocks keeps its processor for 10 ms | No |
| Of 1 ms | 0.87, one pair | | **2 ms is kept.** Thread switches fell from 640 a second to 270, with one sync. |
| Give up the processor before each sync, by the runtime's private `entersyscallblock` | 0.97-0.99 | | No |
| Bundles 100 ms apart, in place of 75 | 0.89; `fifty.toml` 0.94; one pair each | p99 +29 ms | No: `fifty.toml` has about 10 ms to spare, and the peak none |
| A third of the cache of parsed bundles, and no heap profile | 0.98-1.02 | 0.8 MB less, all from the cache | No |
| That, and `GOGC=130` | 0.92-0.95 | 0.9 MB more | No |
| Signatures in batches of 600, off the mutex | A catch-up 0.61 | | Yes, [for history](long-catch-up.md) only, since a live bundle cannot wait |

**Slack does not reach `mobile`.** A thread can set only its own, and the runtime's monitor exists before any of our code runs. So `skein` sets it and starts itself again.
A constructor in C might do it for `mobile`, but threads that the app starts from a listener would inherit it, so that was not built. The third row was our attempt at a way that suits a library.
We had guessed that the monitor polls mostly during syncs. But every call on a file wakes it, and it then polls for as long as anything runs.

**Fuller pieces** save packets. A seal makes each message longer, which has cost some. Simulated, by `lab/rates` with one seed, as packets a second and the p99 in ms:

| Messages a second | 30 | 100 | 300 |
| --- | --- | --- | --- |
| a80de10 | 68, 352 | 134, 319 | 221, 311 |
| A piece for each 450 bytes, up to 7 | 70, 352 | 148, 303 | 226, 324 |
| 450, up to 5 | 69, 360 | 136, 315 | 207, 336 |
| 550, up to 6 | 65, 360 | 133, 307 | 214, 324 |
| 650, up to 6 | 61, 360 | 123, 328 | 213, 344 |

The fourth row was first held back, since five stories failed with it. A day later the fifth failed none of those, and it is kept. We did not find which change between had cured them.
One other story then failed on its seed. Over 14 seeds its figure averaged 273 ms with either shape, against a bound of 300. The cure was [a faster end to an outage](long-catch-up.md#after-an-outage).

The fewest pieces that fit save more packets at low rates, but cost bytes there, and wait at the peak. At 150 members, means of three seeds, as packets, kbit/s and the p99:

| Messages a second | 30 | 100 | 300 |
| --- | --- | --- | --- |
| 450, up to 7 | 80, 215, 359 | 163, 558, 318 | 253, 1,367, 350 |
| 550, up to 6 | 75, 217, 381 | 148, 561, 326 | 241, 1,375, 351 |
| The fewest | 67, 227, 384 | 121, 581, 334 | 235, 1,381, 412 |

## The second attempt

| Change | Gain by itself | Kept |
| --- | --- | --- |
| One thread | A reader's CPU 0.83. The lab's phones had one already. | Yes |
| A frequent author's confirmations wait for the stream's next commit | 22 syncs a second in place of 27. In `fifty.toml` the median wait falls by 4 ms, and the p99 to confirm rises by 33 (simulated). | Yes |
| One lasting goroutine for appends | Too small for a run to show. The package and the growth of stacks fell from 2.0% of a profile to 1.6%. | Yes |
| `GOGC=200`, or 1,000 | 0.93 either way, for 4 MB or 34 | No. It bounds what fewer collections can give. |
| Our own AES-SIV and batch equation, which would halve the garbage | At most half of the row above | Not built |

**The peak's packets.** Of 228 a second in the steady stream, 159 are plain pieces, 25 are signed copies among relays, 8 orders, 6 notices, 4 answers and 14 the mesh's.
Pieces carry 1.93 times the bundles' bytes, since 99.3% of bundles must come whole through 15% loss. Simulated, `peak.toml` at 600 members with its start, seeds 11 and 12:

| | p50, ms | Mbit/s | Packets a second |
| --- | --- | --- | --- |
| Seven pieces | 248 / 237 | 1.42 / 1.42 | 260 / 260 |
| **Six** | 254 / 242 | 1.43 / 1.42 | 248 / 247 |
| And 100 ms gaps | 272 / 266 | 1.36 / 1.35 | 231 / 227 |
| And [short authors](short-author-references.md), by an oracle | 268 / 257 | 1.21 / 1.23 | 214 / 215 |

So even the last row cuts packets by only 18%, where the target needs 24%, and it adds 20 ms to a wait that is over its target already.

## What is left

Shares of a profile, in percent. No function of ours takes 1% by itself.

| | A reader | `fifty.toml` | What it follows |
| --- | --- | --- | --- |
| Signatures | 22 | 16 | Messages. Caches are cold for each bundle. |
| The engine and commits | 18 | 22 | Packets and bundles |
| The collector, allocation and stacks | 16 | 12 | 6 KB of garbage a message. Half is made inside the libraries for signatures and AES-SIV. |
| The scheduler and the monitor | 17 | 16 | Wake-ups |
| Syncs and other calls on files | 12 | 20 | Bundles and sends |
| The socket | 7 | 7 | Packets |
| The app and the rest | 8 | 7 | |

One sync brought a reader's share for the disk from 18% to 10-12%, and its bytes of flash from 1,100 a delivery to 1,500. With no garbage at all, a reader would be at about 0.74.
Half needs far fewer packets and bundles, and so a longer wait, or a slow stream for members whose app is not being looked at.
