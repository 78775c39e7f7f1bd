# What did format 5 gain and lose?

[docs/performance.md](../docs/performance.md) has the new figures. This entry has the old ones beside them, and what was not run. The machine had 32 AMD EPYC cores and no other work, but its host had other tenants.
Old and new ran in turn, three times each, with a new seed for each pair. The last runs of `peak` and `peak-return` are the exception: they reuse the seeds on which the older commits had run.
a80de10's scenarios send without keys or encryption, which add 28 bytes to a message. No run broke a promise.

## Real processes

| Figure | New commit | a80de10 | New |
| --- | --- | --- | --- |
| `fifty` in `bench/compare`, beside two gossipsub runs: p99, ms | ec14409 | 271 / 272 / 278 | 276 / 267 / 266 |
| Its CPU, µs a delivery | | 162 / 172 / 175 | 150 / 134 / 140 |
| `fifty` beside `peak-small`: p99, ms | 77dcefe | 337 / 301 / 328 | 340 / 358 / 528 |
| Its CPU; its bytes a delivery | | 172 / 156 / 166; 526 / 531 / 542 | 142 / 136 / 138; 576 / 578 / 617 |
| `peak-small`: p99, ms | 77dcefe | 389 / 356 / 361 | 419 / 429 / 580 |
| Its CPU; its Mbit/s | | 178 / 158 / 169; 1.17-1.19 | 154 / 149 / 149; 1.34-1.38 |
| `village`: p99, ms | ec14409 | 361 / 395 / 418 | 909 / 423 / 400 |
| `backlog`: catch-up, s | ec14409 | 16.6 / 19.3 / 17.4 | 19.6 / 19.0 / 16.8 |
| A plain reader: CPU; MB | ec14409 | 113 / 124 / 117; 26 | 91 / 84 / 88; 30 |
| 180,000 messages from one lossy holder, s | ec14409 | 38 / 50 / 31 | 7.3 / 10.9 / 9.1 |
| The same from eight on loopback, s; MB | ec14409 | 8.5 / 9.2 / 8.9; 37-38 | 4.0 / 3.6 / 3.8; 56-61 |
| An unkeyed send over HTTP, ms | 4436c08 | 68 / 1.7 / 74 | 1.4 / 1.6 / 1.6 |
| Reading 180,000 messages in Go, s | 4436c08 | 0.24 / 0.26 / 0.28 | 0.47 / 0.45 / 0.58 |

CPU is 0.74-0.90 of the old, where the aim was half. Reading takes twice as long, presumably for decryption, which was not profiled.

**The last runs' p99 is worse in all six pairs.** To save time I ran `fifty` and `peak-small` at once, which was a mistake: it also raised the old release's p99 by 50 ms, so these runs cannot
tell a regression after ec14409 from a greater sensitivity to a shared machine. The host also withheld more CPU from the new runs, but that count includes the simulations that followed them. It was not traced.
The host withheld 35 s in the run that gave `village` 909 ms.

## A keeper

| 6,000 channels | 6b24e0a | be02ed6 |
| --- | --- | --- |
| 5,000 wakes a second: p99, ms | 13 / 9 / 9 | 8 / 8 / 11 |
| 2,000 sends a second: p99, ms | 183 / 188 / 173 | 532 / 337 / 321 |
| Both: the wakes' p99, s | 0.71 / 4.0 / 0.11 | 5.2 / 5.0 / 6.8 |
| Both: the sends' p99, s | 0.17 / 0.23 / 0.13 | 2.2 / 2.4 / 3.3 |
| Both: failed wakes, of 30,000 | 0 / 204 / 0 | 0 / 0 / 19,200 |
| CPU that the host withheld, s | 1 / 34 / 0 | 13 / 3 / 156 |

So the last day's changes made the combined load worse. 6b24e0a misses the target of 50 ms here too, though [earlier runs](keeper-cost.md) met it.

## Simulated

Seeds 41101 to 41103. The new commit is f471cc7, from before the last day's changes to overload, except that `peak` is of 77dcefe.

| Figure | a80de10 | New |
| --- | --- | --- |
| `peak`: p99, ms | 428 / 414 / 417 | 395 / 385 / 393 |
| Its Mbit/s; its catch-up, s | 1.19-1.20; 1.6-1.7 | 1.35-1.36; 2.1 |
| `old-flash`: p99 | 7,045, and twice sends were refused | 793 / 983 / 860 |
| `slow-disk` | 1,913 / 1,950 / 1,991 | 891 / 905 / 901 |
| `small-groups` | 1,372 / 2,286 / 1,102 | 547 / 608 / 614 |
| `stuck-quarter` | 460 / 486 / 2,212 | 392 / 440 / 465 |
| `pile-up` | 523 / 478 / 547 | 501 / 454 / 596 |
| `sudden` | 424 / 434 / 444 | 383 / 414 / 445 |
| `large` | 729 / 1,393 / 946 | 700 / 1,135 / 748 |
| `jitter` | 1,098 / 1,151 / 1,368 | 1,257 / 1,458 / 1,294 |
| `returning-author` | 341 / 441 / 378 | 457 / 464 / 429 |
| `market` | 5,276 / 5,456 / 3,736 | 4,424 / 6,111 / 3,080 |
| `weak-nat` | 1,061 / 2,523 / 1,614 | 1,159 / 2,556 / 1,180 |
| `thin` | 1,126 / 1,544 / 1,253 | 1,368 / 1,802 / 1,671 |
| `trickle`: Mbit/s | 0.083-0.090 | 0.103-0.108 |
| `return`: catch-up, s; highest Mbit/s | 14.7 / 16.5 / 16.8; 4.6-4.8 | 16.9 / 19.0 / 18.9; 4.9 / 6.2 / 8.1 |
| `blackout`: catch-up, s | 1.1 / 1.3 / 2.5 | 2.3 / 2.5 / 3.0 |
| `forgetful`: drain, s | 31 / 7 / 18 | 34 / 9 / 25 |

`bot`, `dead-relay`, `disks`, `long-split`, `pair`, `paste`, `split` and `starved` met their targets at both. The losses in `thin`, `trickle`, `return` and `blackout` were not traced.

The failures at the peak are of 081af08, and were close to 6b24e0a's, but for `peak-cut-half` on one seed: 852 ms, and then 2,425. `peak-return` caught up in 31.5-32.1 s in all six runs.
So steady a figure pointed to [a timer](crowds-that-return.md), and with that fixed, 77dcefe takes 19.5 / 20.3 / 13.2 s.

## Not run

`fifty` against the first version, 3859ce8; NATS; and, in these runs, every scenario that is not named here or in the manual, among them `rush`, `peak-kept`, `peak-owned` and `peak-history`. `everyday` and `night` did not end in the time that they were given.
