# Gossipsub at its best

[The first comparison](gossipsub-comparison.md) set gossipsub up as go-waku does, and Skein led it by 1.7x on p99 and 2.4x on bytes.
But a user who cared would tune it. Short IDs and joined writes alone halve its bytes. So `bench/` now takes `--tune`,
and we looked for the settings that do Skein most harm.

**At 50 members Skein does not lead the tuned rival by 2x on wait or bytes.** At about equal bytes its p99 is somewhat lower and
its median is higher. It takes under half the memory and about two thirds of the CPU of the rival at those bytes, while it also signs, stores and orders.

![Waits against bytes, for each run](../docs/images/wait-against-bytes.svg)

## Method, and its flaw

Real processes, 50 members, 300 messages/s of 100 bytes, 15% loss and a 90 ms round trip, one run at a time, seeds 1 / 2 / 3.
The machine's 32 cores were shared with other work, at a load average of up to 124. That alone can quadruple a wait:
go-waku's setting had a p99 of 1,962 ms with the machine 96% busy, and 455 ms at 53%. It also lowers the CPU and bytes of a
delivery, since more is done at each wake. So a setting's best run says most, waits within a third of each other are not told apart,
and a setting that ran once on a full machine may be better than it looks. The picture's lines join the best runs. Waits are those of the pairs that arrived.

## Every setting tried

`bench/scenarios/fifty-short.toml`, which sends for 20 s. All but go-waku's have `id=8`. [bench/README.md](../bench/README.md#gossipsub) explains the names.

| Setting | p50, ms | p99, ms | Bytes a delivery | CPU, µs a delivery | MB | Lost | Out of order | Machine busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `batch=20ms,degree=3,lazy=0,max=4` | 252 / 288 / 285 | 610 / 748 / 721 | 356-374 | 202 / 185 / 202 | 37-38 | 0 | 49-51% | 75 / 92 / 91 |
| `batch=20ms,degree=2,heartbeat=100ms,lazy=3,max=3,rounds=1` | 340 | 791 | 412 | 200 | 40 | 0 | 62% | 95 |
| `batch=20ms,degree=3,dials=12,lazy=0,max=4,score=false` | 157 / 162 / 259 | 440 / 473 / 879 | 445-472 | 241 / 263 / 197 | 37-38 | 0 | 57-60% | 89 / 94 / 95 |
| `batch=20ms,degree=4,lazy=0,max=5,score=false` | 226 | 485 | 508 | 216 | 36 | 0 | 35% | 82 |
| `batch=40ms,lazy=0` | 344 / 302 / 223 | 846 / 745 / 442 | 601-634 | 176 / 233 / 286 | 39-40 | 0 | 23-26% | 92 / 85 / 75 |
| `batch=20ms,flood=false,lazy=0` | 287 | 510 | 603 | 226 | 39 | 0 | 0% | 91 |
| `batch=20ms,lazy=1,rounds=1` | 322 | 823 | 615 | 173 | 42 | 0 | 25% | 94 |
| `batch=20ms,lazy=0` | 215 / 272 / 215 | 443 / 584 / 424 | 611-659 | 226 / 225 / 277 | 39 | 0 | 22-25% | 88 / 85 / 91 |
| `batch=20ms,idontwant,lazy=0` | 308 / 478 / 209 | 764 / 1,536 / 413 | 669-743 | 242 / 248 / 372 | 41-44 | 0 | 24-27% | 92 / 93 / 82 |
| `batch=10ms,lazy=0` | 245 | 819 | 706 | 216 | 39 | 0 | 22% | 89 |
| `batch=20ms` | 246 / 284 / 212 | 569 / 641 / 440 | 746-767 | 210 / 227 / 339 | 40-41 | 0 | 22-24% | 92 / 90 / 73 |
| `batch=20ms,dials=12,lazy=0` | 158 / 214 / 305 | 371 / 967 / 987 | 718-779 | 254 / 279 / 225 | 42-43 | 0 | 36-39% | 95 / 83 / 95 |
| `batch=20ms,degree=6,lazy=0,max=8` | 196 / 234 / 217 | 372 / 553 / 424 | 819-834 | 298 / 283 / 307 | 39-40 | 0 | 15-16% | 82 / 81 / 92 |
| `batch=20ms,degree=8,dials=8,lazy=0,max=12,score=false` | 635 | 2,482 | 1,150 | 180 | 40 | 0 | 18% | 98 |
| go-waku's, with 32-byte IDs | 598 / 295 / 237 | 1,962 / 639 / 455 | 1,170-1,404 | 161 / 273 / 346 | 39-41 | 0 | 22-23% | 96 / 84 / 53 |
| `batch=20ms,degree=0,dials=49,lazy=0,max=0,score=false` | 56 | 1,438 | 277 | 295 | 43 | 498 | 97% | 90 |
| `batch=20ms,degree=0,dials=49,heartbeat=100ms,lazy=2,max=0,rounds=1,score=false` | 66 / 302 / 69 | 678 / 1,622 / 672 | 320-364 | 346 / 255 / 414 | 43-44 | 70-163 | 92-96% | 89 / 98 / 92 |
| `batch=80ms,degree=2,dials=49,lazy=0,max=2,score=false` | 126 | 557 | 501 | 242 | 45 | 0 | 68% | 98 |
| `batch=40ms,degree=2,dials=49,lazy=0,max=2,score=false` | 109 | 488 | 509 | 253 | 45 | 0 | 66% | 94 |
| `batch=20ms,degree=2,dials=49,lazy=0,max=2,score=false` | 57 / 119 / 69 | 303 / 883 / 341 | 513-534 | 365 / 330 / 408 | 44-45 | 0 | 63-65% | 77 / 90 / 89 |
| `batch=40ms,degree=3,dials=49,lazy=0,max=3,score=false` | 80 | 319 | 650 | 322 | 45 | 0 | 57% | 91 |
| `batch=20ms,degree=3,dials=49,lazy=0,max=4,score=false` | 60 / 397 / 70 | 258 / 1,880 / 296 | 610-681 | 379 / 243 / 417 | 45-46 | 0 | 50-54% | 82 / 97 / 90 |
| `batch=20ms,degree=3,dials=49,idontwant,lazy=0,max=4,score=false` | 81 | 422 | 721 | 382 | 47 | 0 | 56% | 85 |
| `batch=5ms,degree=3,dials=49,lazy=0,max=4,score=false` | 110 | 575 | 738 | 332 | 45 | 0 | 54% | 92 |
| `batch=20ms,degree=4,dials=49,lazy=0,max=5,score=false` | 116 | 594 | 802 | 327 | 46 | 0 | 46% | 95 |

| Change | What it gains by itself |
| --- | --- |
| Short IDs and writes joined for 20 ms | From 1,170-1,404 bytes to about 760, for no wait that we could see. 40 ms saves 3-9% more. |
| No gossip of IDs (`lazy=0`) | About 110 bytes. TCP repairs each link, so without restarts gossip has nothing to do. |
| The degree | 3-4 costs 360 bytes, 4-8 costs 640 and 6-8 costs 820, for a best p99 of 610, 424 and 372 ms. Spare copies are how it gets round a link that is retransmitting. |
| More peers than the mesh needs | The author's first hop reaches more members. With 24 peers and not 10, a degree of 3-4 has a p99 of 440 ms and not 610, for 100 bytes. |
| All to all | Most messages take one hop, so the median is 57 ms. A mesh of two, which is rings, covers most losses for 260 bytes. |
| No mesh at all | The fewest bytes, 277. But a lone lost packet waits for TCP's timer, and some pairs never arrive. A heartbeat of 100 ms halves that p99. |
| IDONTWANT | Nothing: 10-90 bytes more. The notice crosses the copy that it should stop, and saves little of a 100-byte message anyway. |
| `flood=false` | 70 ms more at the median, but only 4 of 290,000 deliveries out of order: flooding over fixed, ordered links keeps causal order |

We expected IDONTWANT and the heartbeat to matter, and the number of peers not to. It was the other way round.

Two settings are kept by name. `tuned` is the best near Skein's bytes among those that suit any size. `all-to-all` is the best at 50 members. It needs a
connection to each member, and an author uploads each message once for each of them, so at 20,000 members one message would cost its author about 4 MB.
Neither repairs what a member misses while it is down.

## Side by side

`scenarios/fifty.toml`, whole, in turn, with Skein at 9a2b0b5. `bench/results/fifty.csv` has these runs and the rival's above.
The rival's runs met a busier machine than Skein's, which flatters Skein's waits. Skein's CPU was above cbd3bc4's in each round, by 18-50%.

| System | p50, ms | p99, ms | Bytes a delivery | CPU, µs a delivery | MB | Lost | Out of order | Machine busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Skein | 197 / 193 / 217 | 302 / 276 / 318 | 521-529 | 197 / 197 / 154 | 19-20 | 0 | 0% | 34 / 51 / 91 |
| Skein at cbd3bc4 | 190 / 218 / 202 | 279 / 325 / 282 | 535-548 | 159 / 131 / 142 | 18-19 | 0 | 0% | 39 / 88 / 66 |
| Gossipsub, `tuned` | 148 / 174 / 150 | 423 / 518 / 417 | 468-478 | 339 / 235 / 267 | 42-43 | 0 | 58-59% | 62 / 83 / 84 |
| Gossipsub, `all-to-all` | 66 / 64 / 79 | 351 / 327 / 396 | 534-538 | 430 / 343 / 291 | 50 | 0 | 65-66% | 79 / 86 / 93 |

With no loss or delay, for 20 s, with Skein at b58ba26 (`bench/results/fifty-clean.csv`):

| System | p50, ms | p99, ms | Bytes a delivery | CPU, µs a delivery | MB | Lost | Out of order | Machine busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Skein | 23 / 22 / 26 | 70 / 92 / 276 | 559-639 | 423 / 438 / 393 | 19-20 | 0 | 0% | 68 / 55 / 81 |
| Skein at cbd3bc4 | 49 / 50 / 60 | 67 / 79 / 238 | 449-464 | 178 / 182 / 187 | 18 | 0 | 0% | 47 / 58 / 89 |
| Gossipsub, `tuned` with `batch=0` | 4 / 13 / 5 | 8 / 147 / 21 | 565-593 | 565 / 299 / 448 | 36 | 0 | 2-11% | 28 / 94 / 77 |
| Gossipsub, `all-to-all` | 4 / 7 / 4 | 22 / 36 / 22 | 468-474 | 495 / 428 / 479 | 41 | 0 | 6-9% | 48 / 81 / 60 |

Three short lossy runs of Skein, made between the rival's, are not in the picture. cbd3bc4 had a p99 of 293 ms with the machine 64% busy, and **5,439 ms** at 90%.
A build from the middle of the rewrite had 436 ms at 88%. No larger channel was run: at 200 members the rival alone needs 12 cores or more.

## Where Skein's time and bytes go

Skein misses the aims that we had set for this work: a p99 of 230 ms, 400 bytes, and a median of 15 ms on a clean network.
The simulator, at the same commit and seed 1, gives 174 / 285 ms and 516 bytes, so the crowded machine is not the cause.

| Item | Size | From |
| --- | --- | --- |
| The hop to the carrier | 45 ms | The scenario |
| Waiting for the next bundle | 35 ms at the median, 69 at most | 870 bundles in 60 s |
| Spreading | About 95 ms at the median, or two hops | The rest. All to all takes one hop in all, and has no carrier. |
| The start of the burst | Three times the later upload, and a p99 of 410 ms, in the first second | The timeline |
| Pieces of bundles, spare ones included | 403 bytes | `SpreadBytes`. Only 0.4% of bundles needed a repair, so fewer spares might do. |
| Headers, acks and hand-overs | 113 bytes | The rest |

On a clean network bundles follow each other every 13 ms (simulated). That halves cbd3bc4's median, but costs more than twice its CPU
and a third more bytes, since each bundle is signed, sent, checked and synced by itself.
