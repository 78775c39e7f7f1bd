# Spreading a busy channel: stripes

All figures are simulated, one seed each. "peak at N" is `peak.toml` with `--participants N` and a shorter
`--duration`. The commits named read `T_*` environment variables, which set the constants that were tried.

## The problem

At 300 messages/s the stream is 0.5 Mbit/s. The budget is 1.5 Mbit/s a phone, at 10-20% loss, and a round
trip to repair anything costs 90 ms of a 600 ms limit. Causal order makes it worse: a late bundle holds up
the next three. The baseline's flood of solo messages gave out at every size:

| Baseline, peak at | Wait in the first second, p50 / p99 | Later | Upload offered, mean / max |
| --- | --- | --- | --- |
| 200 | 238 / 2,294 ms | p50 8.7 s after 9 s | 15.9 / 65 Mbit/s |
| 2,000 | 352 ms / endless | p50 endless after 2 s | 13.3 / 138 Mbit/s |

The uplink gives out first, within a second. Then latency adds heads, heads add bytes, and timeouts add requests.

## Stripes against a flood with parity

Both use carriers. The flood (commit f6faac8, `T_FLOOD`) sends each bundle whole, with a third more as
parity, from 3 or 4 fixed neighbours. 1,000 members, 15-18 s; CPU is the simulator's own.

| Scenario | Design | p50 / p99, ms | Upload mean / max, Mbit/s | Packets/s | CPU s |
| --- | --- | --- | --- | --- | --- |
| peak | **stripes** | 249 / 422 | 1.35 / 4.5 | 366 | 69 |
| | flood, 3 | 498 / 670 | 2.73 / 10.5 | 456 | 72 |
| | flood, 4 | 401 / 541 | 3.41 / 10.9 | 534 | 79 |
| harsh | **stripes** | 269 / 506 | 1.54 / 4.5 | 414 | 74 |
| | flood, 3 | 573 / 899 | 2.79 / 10.7 | 486 | 78 |
| | flood, 4 | 482 / 940 | 3.44 / 10.7 | 568 | 80 |
| flash | **stripes** | 245 / 328 | 0.64 / 4.5 | 190 | 51 |
| | flood, 3 | 514 / 1,221 | 1.23 / 11.6 | 234 | 56 |
| | flood, 4 | 388 / 551 | 1.55 / 10.3 | 274 | 56 |

Stripes win on everything. A stripe is an eighth of a bundle, so a member can afford a fan-out of 12 where
a whole bundle allows 4. The first two floods that we built were strawmen (p99 2.2 s, and a collapse),
because they kept an upload allowance sized for stripes. A tree was not built.

## How many copies inside a colour

A plain flood among 13 siblings sends 12 copies where one is needed. But nearly all of that is spent in the
last hop, so each receiver names a *reach*, a hop count beyond which it wants nothing, and steers it.

| Peak at 2,000, steady seconds (5256e70) | p99, ms | Upload, Mbit/s |
| --- | --- | --- |
| Every sibling sends | 336-352 | 2.06 |
| 3 copies, and 2 more from late relays | 344-369 | 1.44 |
| 3 copies | 344-377 | 1.40 |
| 3 copies, short of stripes 4% of the time and not 1.2% | 426-442 | 1.34 |

| Peak at 5,000 (5084f3d) | p99, ms | Upload | Packets/s |
| --- | --- | --- | --- |
| **2.4 copies, short 0.8%, 50 ms bundles** | 361 | 1.31 | 365 |
| 2 copies, short 1.2% | 396 | 1.25 | 352 |
| 2.4 copies, short 1.2%, 40 ms bundles | 386 | 1.36 | 435 |
| 2.4 copies, short 1.2%, 65 ms bundles | 389 | 1.23 | 289 |

The p99 is set by whether more than 1% of pairs wait for a request, and hardly by the bundle interval. The
last row is the cheapest way to 1.2 Mbit/s, and saves a fifth of the packets. We kept the quickest.

## Wrong guesses

- **"The reach controller is too slow."** Only half the members got their own stripe, and p99 was 660 ms.
  Counting members by hop showed 22 at the first and 30 at the second, where a random graph gives 85. The
  neighbour sets were clustered by joining time ([neighbour-sets.md](neighbour-sets.md)). With that fixed,
  p99 fell by 300 ms with the same controller.
- **"Travel time is a better cut-off than hops."** It should pick the earliest senders. Built in a914654: p99
  362 against 365 ms, on 1.54 against 1.39 Mbit/s. Whoever is first to arrive is already on a quick path.
- **"Asking early shortens the tail."** In `fifty.toml`, asking 15 ms after the last stripe gave 295 ms and
  40 ms gave 316, both with 14% of bundles asked for. One more stripe and 70 ms gave 251 ms with 1%.

## Not tried

- Only the quickest third of members relay, each for three times as many. It should save half a hop and
  about 10 ms on each of the others, but needs more than 64 links a relay.
- Half-aggregated signatures save 32 of a message's 210 bytes, which is about what separates 1.35 from
  1.2 Mbit/s. A message could then no longer be served apart from its bundle.
