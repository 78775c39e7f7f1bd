# Can a delivery cost half?

**Not by these means: it costs 0.88 to 0.99 of what it did at a80de10.** Timer slack, one sync and 100 ms gaps had given 0.61-0.67 together in a trial. We had expected less garbage to do the rest.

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

**Slack does not reach the library or `mobile`.** A thread can set only its own, and the runtime's monitor exists before any of our code runs. So `skein` sets it and starts itself again.
A constructor in C might do it for `mobile`, but threads that the app starts from a listener would inherit it, so that was not built. The third row was our attempt at a way that suits a library.
We had guessed that the monitor polls mostly during syncs. But every call on a file wakes it, and it then polls for as long as anything runs.

**Fuller pieces** save packets. A seal makes each message longer, which has cost some. Simulated, by `lab/rates` with one seed, as packets a second and the p99 in ms:

| Messages a second | 30 | 100 | 300 |
| --- | --- | --- | --- |
| a80de10 | 68, 352 | 134, 319 | 221, 311 |
| Now: a piece for each 450 bytes, up to 7 | 70, 352 | 148, 303 | 226, 324 |
| 450, up to 5 | 69, 360 | 136, 315 | 207, 336 |
| 550, up to 6 | 65, 360 | 133, 307 | 214, 324 |
| 650, up to 6 | 61, 360 | 123, 328 | 213, 344 |

The fourth row is the best, and is [kept as a patch](halving-a-delivery.patch). With it `TestLargerSideKeepsItsCarrierWhenAPartitionHeals` failed, which we have not traced. Four scripted tests also count on seven pieces. It changes the wire format.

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
