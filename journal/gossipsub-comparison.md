# Skein against gossipsub

The aims were 2x on bytes, CPU and memory at every size, a better p99 under loss at every size, and 2x on p99 from
2,000 members up. The rival is go-libp2p-pubsub v0.19.0 over TCP with BBR, set up as go-waku's relay sets it.
[bench/README.md](../bench/README.md) has the method. All figures are of real processes at 300 messages/s. Those up to 200
members are from one 32-core AMD EPYC virtual machine, and those from 1,000 up from [many machines](real-machines.md), whose speeds vary.

## At 1,000 and 2,000 members

`two-thousand.toml`, and a copy with half the members, under loss and kills, on seeds 1 to 3. The systems took turns on the same
four-core machines: 69 for 1,000 members (Skein at `adaea98`), and 160 for 2,000 (`242fb4d`).

| | 1,000: gossipsub | 1,000: Skein | Ratio | 2,000: gossipsub | 2,000: Skein | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Wait, p50, ms | 729-733 | 246-247 | 3.0 | 807-827 | 279-282 | 2.9 |
| Wait, p99, ms | 1,159-1,176 | 318-329 | 3.6 | 1,233-1,266 | 354-378 | 3.4 |
| Bytes a delivery | 1,253-1,269 | 535-539 | 2.3 | 1,248-1,263 | 500-503 | 2.5 |
| CPU s a million | 207-212 | 134-140 | 1.5 | 213-237 | 123-134 | 1.8 |
| Peak memory, MB | 43-44 | 20 | 2.2 | 43-44 | 20 | 2.2 |

The aims for the p99, bytes and memory are met, and **the one for CPU is missed**. Over all delivered pairs Skein's p99 is the worse, 2.9-3.5 s
against 1.3-1.5, since it counts what restarted phones fetch. Gossipsub loses that: 1.2-1.4% of pairs.

Gossipsub sends 950 packets a second a member, and these machines pay for each, so it had to be spread thinly. Its median machine was
60-64% busy and its worst 79-88%. The forwarder added 0.6-0.8 ms to a hop, and under 4 ms on the worst machine. At 2,000 members no queue
overflowed, and 85% of packets arrived for both systems, which is the scenario's own loss.

**On a clean network** there was one run of each, at 1,000 members on 95 machines (`7d304f1`). Gossipsub's p50 was 25 ms against Skein's 57.
Its p99 was 128 ms against 92, but it sent 1,600 packets a second and its worst machine was 91% busy, so I do not count that as a win.
At 2,000 its machines would have been more crowded still, and that run was not made.

| Run | Deliveries | Lost | Twice | Reordered | Live p50 / p99 ms | Delivered p99 ms | Bytes a delivery | CPU s a million | MB, mean / max | Machine busy | Packets late, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| two-thousand-lossy-1-gossipsub | 17616226 | 226848 | 2671 | 2090648 | 807 / 1233 | 1376 | 1248 | 213 | 40 / 43 | 60% | 0.6 |
| two-thousand-lossy-1-skein | 17859066 | 0 | 0 | 0 | 282 / 378 | 3465 | 500 | 123 | 17 / 20 | 32% | 0.4 |
| two-thousand-lossy-2-gossipsub | 17711872 | 219158 | 3267 | 2161244 | 827 / 1266 | 1487 | 1263 | 221 | 40 / 44 | 61% | 0.7 |
| two-thousand-lossy-2-skein | 17953019 | 0 | 0 | 0 | 279 / 354 | 3432 | 503 | 125 | 17 / 20 | 33% | 0.4 |
| two-thousand-lossy-3-gossipsub | 17298545 | 206698 | 1655 | 2066659 | 817 / 1249 | 1397 | 1263 | 237 | 39 / 43 | 64% | 0.8 |
| two-thousand-lossy-3-skein | 17539226 | 0 | 0 | 0 | 280 / 355 | 2916 | 502 | 134 | 17 / 20 | 34% | 0.4 |
| members-1000-lossy-1-gossipsub | 8821996 | 103070 | 816 | 1382151 | 731 / 1167 | 1352 | 1253 | 208 | 39 / 44 | 64% | 0.8 |
| members-1000-lossy-1-skein | 8929062 | 0 | 0 | 0 | 247 / 329 | 3277 | 535 | 138 | 17 / 20 | 41% | 0.4 |
| members-1000-lossy-2-gossipsub | 8842492 | 127529 | 787 | 1398684 | 733 / 1176 | 1323 | 1269 | 207 | 40 / 44 | 64% | 0.7 |
| members-1000-lossy-2-skein | 8974017 | 0 | 0 | 0 | 246 / 318 | 3408 | 539 | 134 | 18 / 20 | 40% | 0.4 |
| members-1000-lossy-3-gossipsub | 8655436 | 102797 | 2353 | 1351846 | 729 / 1159 | 1307 | 1262 | 212 | 39 / 43 | 63% | 0.7 |
| members-1000-lossy-3-skein | 8770221 | 0 | 0 | 0 | 246 / 323 | 2884 | 539 | 140 | 17 / 20 | 41% | 0.4 |
| members-1000-clean-1-gossipsub | 8866257 | 83784 | 3004 | 334942 | 25 / 128 | 169 | 1185 | 340 | 39 / 44 | 67% | 1.0 |
| members-1000-clean-1-skein | 8945046 | 0 | 0 | 0 | 57 / 92 | 2253 | 378 | 110 | 17 / 20 | 21% | 0.6 |

## At 50 and 200 members

Commit 77303a0, under loss, seeds 1 to 3: `fifty.toml` and `peak-small.toml`. Waits are over live pairs, and a ratio is
gossipsub's mean over Skein's.

| | 50: gossipsub | 50: Skein | Ratio | 200: gossipsub | 200: Skein | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Wait, p50, ms | 240-244 | 163-166 | 1.5 | 456-486 | 198-205 | 2.3 |
| Wait, p99, ms | 463-467 | 236-238 | 2.0 | 811-870 | 276-284 | 3.0 |
| Bytes a delivery | 1,385-1,429 | 603-614 | 2.3 | 1,295-1,330 | 551-556 | 2.4 |
| CPU s a million | 193-212 | 157-171 | 1.2 | 175-194 | 145-149 | 1.3 |
| Peak memory, MB | 53-55 | 18 | 3.0 | 54-55 | 19-20 | 2.8 |

Bytes, memory and the p99 under loss are met at both sizes. Skein lost and reordered nothing. Gossipsub gave 22 to 29% of
deliveries before something that their author had seen, and with kills it lost about 1% of pairs.

### Where Skein loses, or misses

- **CPU is a miss:** 1.2 to 1.3x, not 2x. Skein checks every signature and syncs to disk, and gossipsub does neither.
- **On a clean network gossipsub is far quicker:** at 50 members, a p50 of 4 ms and a p99 of 7 ms, against 46 and 61. A
  message waits for its carrier's next bundle however good the network is. There Skein does have 2.9x on bytes and 3.2x on CPU.
- **Short of CPU, gossipsub slows down and Skein collapsed.** In run b below gossipsub's p99 was 2.2 s. In run h, on a
  machine that was more crowded still, Skein's packets rose from 400 to 1,400 a second a phone, and 87% of pairs had not
  arrived 60 s after the last send. That run was not repeated. On saturated separate machines, later code
  [delivers everything, but slowly](real-machines.md#would-a-one-core-machine-carry-400-phones).
- **Over all delivered pairs its p99 at 200 members is worse:** 2.8-3.1 s against about 1 s. A restarted phone gets what
  it missed seconds late, where gossipsub never delivers it.

### Every run at 77303a0

The machine's other users kept to about a core each. At 200 members the systems took turns, each starting once the run
before had stopped sending. At 50 the two ran at the same time. There was time for only one clean run of each, and none
of gossipsub at 200; run f below is the nearest. Gossipsub's runs with kills last the whole settling time, so its CPU
there has about 55 idle seconds that Skein's lacks. No forwarder queue overflowed.

| Run | Deliveries | Lost | Twice | Reordered | Live p50 / p99 ms | Delivered p99 ms | Bytes a delivery | CPU s a million | MB, mean / max | Machine busy | Packets late, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fifty-clean-1-gossipsub | 884107 | 0 | 0 | 5747 | 4 / 7 | 7 | 1297 | 432 | 51 / 54 | 35% | 1.1 |
| fifty-clean-1-skein | 883911 | 0 | 0 | 0 | 46 / 61 | 61 | 449 | 134 | 17 / 18 | 35% | 1.2 |
| fifty-lossy-1-gossipsub | 883617 | 0 | 0 | 199455 | 240 / 463 | 463 | 1429 | 193 | 51 / 55 | 26% | 0.8 |
| fifty-lossy-1-skein | 883274 | 0 | 0 | 0 | 163 / 236 | 236 | 603 | 157 | 17 / 18 | 26% | 0.9 |
| fifty-lossy-2-gossipsub | 884058 | 0 | 0 | 194719 | 244 / 463 | 463 | 1398 | 205 | 51 / 53 | 24% | 0.8 |
| fifty-lossy-2-skein | 883862 | 0 | 0 | 0 | 166 / 238 | 238 | 611 | 165 | 17 / 18 | 24% | 0.9 |
| fifty-lossy-3-gossipsub | 865830 | 0 | 0 | 210378 | 242 / 467 | 467 | 1385 | 212 | 51 / 53 | 28% | 0.8 |
| fifty-lossy-3-skein | 865291 | 0 | 0 | 0 | 165 / 238 | 238 | 614 | 171 | 17 / 18 | 28% | 0.9 |
| peak-small-clean-1-skein | 3589363 | 0 | 0 | 0 | 52 / 82 | 1847 | 397 | 137 | 17 / 19 | 33% | 1.1 |
| peak-small-lossy-1-gossipsub | 3549718 | 36859 | 1210 | 991173 | 481 / 868 | 1004 | 1304 | 175 | 51 / 54 | 57% | 0.9 |
| peak-small-lossy-1-skein | 3585980 | 0 | 0 | 0 | 204 / 280 | 2810 | 551 | 145 | 18 / 19 | 37% | 0.7 |
| peak-small-lossy-2-gossipsub | 3547604 | 41560 | 2 | 966715 | 456 / 811 | 893 | 1330 | 194 | 51 / 55 | 53% | 0.9 |
| peak-small-lossy-2-skein | 3588766 | 0 | 0 | 0 | 198 / 276 | 2769 | 555 | 147 | 18 / 20 | 36% | 0.7 |
| peak-small-lossy-3-gossipsub | 3472563 | 40583 | 180 | 1000391 | 486 / 870 | 965 | 1295 | 193 | 50 / 54 | 49% | 0.9 |
| peak-small-lossy-3-skein | 3512748 | 0 | 0 | 0 | 205 / 284 | 3064 | 556 | 149 | 18 / 19 | 37% | 0.7 |

## Is the stand-in go-waku?

go-waku cannot be had as a module. The founders measured the real one under the conditions of `fifty.toml`
([go-waku-bottleneck.md](go-waku-bottleneck.md)).

| | go-waku, by the founders | The stand-in, five lossy runs and two clean |
| --- | --- | --- |
| p50 / p99 under loss, ms | 236-240 / 456-474 | 240-247 / 457-481 |
| Bytes a delivery | 1,657-1,769 | 1,376-1,436 |
| CPU s a million | 302-312 | 193-212 on a quiet machine, 269-301 on a busy one |
| Memory, MB | 70-71 | 51-52 |
| Clean: p50 / p99, ms | 3.5 / 15 | 4 / 7 on a quiet machine, 10 / 60 on a busy one |

The waits agree, and the stand-in is the cheaper, so it is the harder rival. That is by choice: it has no envelope,
validator or metrics, and a short topic name. About 65 bytes on each of four copies would explain the gap in bytes; that
was not measured. The library refuses go-waku's 3 outbound mesh peers at degree 4, so the stand-in has 1. The founders'
5.5% of replies before their parent is a narrower count than the judge's, which takes all that an author had seen.

## Earlier runs, and what they taught

All are of seed 1, on a machine that others were loading. Run h also overflowed the forwarder's queues.

| Run | Deliveries | Lost | Twice | Reordered | Live p50 / p99 ms | Delivered p99 ms | Bytes a delivery | CPU s a million | MB, mean / max | Machine busy | Packets late, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a-fifty-lossy-gossipsub | 883617 | 0 | 0 | 215003 | 247 / 481 | 481 | 1376 | 301 | 51 / 54 | 48% | 1.0 |
| b-peak-small-lossy-gossipsub | 3540118 | 45663 | 133 | 1122197 | 684 / 2212 | 2466 | 1265 | 237 | 51 / 55 | 75% | 17.6 |
| c-fifty-clean-gossipsub | 884009 | 0 | 0 | 15493 | 10 / 60 | 60 | 1290 | 640 | 51 / 54 | 69% | 4.6 |
| d-two-hundred-lossy-gossipsub | 3585582 | 0 | 0 | 666267 | 461 / 915 | 915 | 1275 | 220 | 51 / 54 | 82% | 9.5 |
| e-peak-small-lossy-gossipsub | 3546367 | 39812 | 852 | 1023425 | 545 / 1069 | 1237 | 1286 | 215 | 51 / 55 | 78% | 5.1 |
| f-peak-small-clean-gossipsub | 3555616 | 29170 | 345 | 428224 | 134 / 819 | 1040 | 1144 | 205 | 51 / 57 | 86% | 8.1 |
| g-fifty-lossy-skein | 883274 | 0 | 0 | 0 | 200 / 294 | 294 | 594 | 184 | 18 / 18 | 85% | 1.2 |
| h-peak-small-lossy-skein | 355909 | 2402205 | 0 | 0 | never / never | 104071 | 11020 | 3930 | 43 / 55 | 98% | 328.2 |
| i-fifty-lossy-gossipsub | 883568 | 0 | 0 | 198840 | 240 / 457 | 457 | 1436 | 269 | 52 / 54 | 59% | 1.0 |

- **The machine was unfair to the rival.** Run b (b5773d4) had the forwarder at ordinary priority, and gave gossipsub a
  p99 of 2,212 ms. With the forwarder ahead of the phones (031f0ae, run e) it was 1,069, and on a quiet machine 868. The
  first figure would have more than doubled Skein's lead. So every row shows the machine's load and the forwarder's lateness.
- **A wrong guess: that jitter, kills and the 10 Mbit/s uplink were what hurt TCP at 200.** Run d has none of them
  (`bench/scenarios/two-hundred.toml`) and still gave 915 ms, if on a crowded machine.
- **CPU figures move by half with the machine's load** (run a against the quiet ones). Skein's 184 in run g beside
  gossipsub's 301 in run a looked like 1.6x. Only runs made in the same minutes can be compared.
- **The forwarder's sleep between rounds** went from 0.1 to 0.5 ms (c737b08). With 25 phones, its CPU fell from 108% to 75% of
  a core under gossipsub and from 43% to 37% under Skein, and a hop grew by 0.3 to 0.6 ms. In those four 12-second trials the
  p99 was 384 and 400 ms for gossipsub, and 377 and 251 ms for Skein.
- **Trials of the harness,** 5 s each, before Skein was tuned. With 10 phones and no carriers, Skein had a p99 of 99 ms
  for 2,921 bytes, against 298 ms for 1,385. With 12 phones in three slices and the first carriers, on a busy machine, it
  had 809 ms for 1,249 bytes, against 333 ms for 1,305.

## After the work on CPU

Commit `46476fc`, on an otherwise idle machine, seeds 1, 2 and 3 in turn. The changes are in [cpu.md](cpu.md).

| | 50: gossipsub | 50: Skein | 200: gossipsub | 200: Skein |
| --- | --- | --- | --- | --- |
| Wait p50, ms | 244-251 | 186-198 | 471-511 | 230-242 |
| Wait p99, ms | 494 / 463 / 470 | 273 / 278 / 278 | 920 / 856 / 905 | 322 / 311 / 342 |
| Bytes a delivery | 1,294-1,417 | 537-546 | 1,296-1,317 | 497-500 |
| Most memory, MB | 53-54 | 18-19 | 54-55 | 20-21 |
| CPU s a million | 217 / 246 / 229 | 123 / 120 / 124 | 239 / 227 / 218 | 109 / 105 / 113 |
| Deliveries out of order | 22-27% | none | 28-29% | none |
| Machine busy | 13-15% | 6-7% | 55-67% | 25-26% |

Skein takes half of gossipsub's CPU or less in three of the six pairs. At 50 members it paid for that with its lead in the
p99, which fell from 2.0 times to 1.7. On a clean network the p99 at 50 members was 69-73 ms against gossipsub's 27-47, but
that machine was 78-95% busy with other work.
