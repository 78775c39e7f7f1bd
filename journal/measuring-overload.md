# How do we see overload, and what a phone that is far behind gets?

## The problem

The report hid two things. `confirm_ms` is dominated by frequent writers, who are awake, so it says little about a send that wakes
its author. And no figure said whether a catch-up was slow because of the phone's line or because of the protocol. There was also no
command that showed goodput against offered load on real nodes.

## Decisions

**The judge computes `woken_confirm_ms` and `catch_up_line_share` from what apps sent and read.** Counters in the fetching code would
have to be rewritten with that code, and could then not compare the old way with the new.

**One phone notes a message's size for all.** Noting it with each delivery would add about five bytes to the two that a delivery takes in
the simulator's logs (estimated, not tried). So in the simulator the author notes it. On real nodes the public API does not show the size,
and the sleepers note it as they read, since their codec already measures it.

**The benchmarks read the apps' own records.** The first version of the goodput command took the drain from the progress lines of `skein-lab`. Those
come 5 s apart, and sleepers wake for good at any time in the 30 s after the load, so no drain under 35 s meant anything. The records have exact
times, and their form has not changed since aa13b6f9, so `bench/cmd/goodput` and `bench/cmd/behind` still drive that release unchanged. A phone that
sleeps past the end of the load is timed from its wake.

**Waste is what arrived less what was used.** The options were:

| Option | Verdict |
| --- | --- |
| Count whole bundles that reach the engine twice | Too low. Sessions drop cancelled and partial answers first, and parked bundles can be dropped later. |
| A counter at each place that drops something | A new way of fetching would start with no waste, until somebody added its counters. |
| Count bytes where they enter, and again when they become new messages in the log | Chosen. Only the session layer needs to report its drops, since those bytes never enter. |

The hard part was parity. With an erasure code any K pieces rebuild a bundle, so a piece with data often arrives after parity has already done its
job. Counting by index would call that waste, although it is the price of the parity. So the first K different pieces count as the bundle, whatever their indexes.

Counting changes no result: `peak-asleep` gave the same waits, shares and traffic with the meter as without it. The judge's first version kept one phone's
discarded bytes for the next phone that it read, which raised `far-behind` from 18% to 35%. A test with three phones caught that.

## First results

Each row is a single run, so none is a current figure for the manual, and they do not rank the builds.

Real, on four cores of a busy machine: 240 phones and three keepers in one process, with 10 s of warm-up and 15 s of load. No run broke a
promise. "Later" is the development version of the day on which this command was added. It still fetches by height.

| Build | Messages a second | Offered, deliveries a second | Goodput | Backlog | Drain | Confirmation p99 | Refused sends |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aa13b6f9 | 150 | 36,424 | 35,172 | 18,770 | 20 s | 2.3 s | 0 |
| Later | 150 | 36,503 | 35,257 | 18,698 | 20 s | 1.9 s | 0 |
| aa13b6f9 | 900 | 191,184 | 50,929 | 2,093,068 | 40 s | 43.5 s | 45 |
| Later | 900 | 204,711 | 81,243 | 1,852,025 | 30 s | 10.4 s | 0 |

The drains in that table are from the first version of the command, and say little.

The new figures, on the later version only, because aa13b6f9's lab cannot report them:

| Run | Waking sends | Their confirmation, p50 / p99 | Long catch-ups | Line share, p10 / p50 |
| --- | --- | --- | --- | --- |
| `far-behind`, 24 phones, simulated | 22 | 302 / 433 ms | 18 | 0.31 / 0.43 |
| The same, real, with the cores overloaded by other work | 22 | 313 / 3,086 ms | 17 | 0.32 / 0.41 |
| `peak-asleep` with 100 of its 2,000 phones, simulated | 496 | 225 / 692 ms | 0 | |

The simulator and real nodes agree on which sends and wakes count, to within one wake. Scaling `peak-asleep` down is no substitute for the full
size: the rate stays the same, so each of 100 phones writes every few seconds, and none sleeps long enough to fall 4 MB behind.

## What aa13b6f9's protocol gives

These are simulated, with that release's protocol under the new lab, and one seed each. Both scenarios ran with 500 of their 2,000 phones, 30 s of warm-up and
150 s of their 300 s of load, so the keeper's death at 200 s is not in them. Keepers kept their 100 Mbit/s, which is four times the scenarios' supply for each phone. That is
probably why three keepers do as well as 21. No promise was broken. The full sizes, and the other new scenarios, were not run.

| Scenario | Live p99 | Confirmation p99 | Waking sends: count, p50, p99 | Line share: count, p10, p50 | Wasted | Upload p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `peak-asleep` | 466 ms | 6.1 s | 1,300, 2.4 s, 8.3 s | 187, 0.25, 0.35 | 12.1% | 5.0 Mbit/s |
| `peak-asleep-three` | 478 ms | 6.5 s | 1,300, 2.3 s, 8.5 s | 186, 0.24, 0.35 | 12.0% | 5.0 Mbit/s |
| The targets of `peak-asleep` | 300 ms | 0.5 s | p99 1 s | 0.45, 0.6 | 3% | 5 Mbit/s |

## The first feed beside aa13b6f9, on real nodes

These are single runs on a machine that was busy with other work, so they show where to look and do not rank the builds. "Feed" is the first version that
reads by position. No promise was broken.

`goodput -rates 900,300 -warmup 10s -duration 15s`, on four cores:

| Build | Offered, deliveries a second | Goodput | Backlog | Drain | Confirmation p99 | Wasted |
| --- | --- | --- | --- | --- | --- | --- |
| aa13b6f9 | 72,640 | 55,565 | 256,133 | 5.3 s | 14.9 s | |
| Feed | 73,054 | 69,372 | 55,231 | 1.8 s | 1.3 s | 18% |
| aa13b6f9 | 193,749 | 56,012 | 2,060,561 | 46.3 s | 37.7 s | |
| Feed | 193,558 | 45,545 | 2,220,193 | 54.6 s | 28.1 s | 52% |

Past its capacity this feed still does less, and half of the bundle bytes that reach its phones are wasted.

| `behind` | aa13b6f9 | Feed | Target |
| --- | --- | --- | --- |
| `long`, on two cores: line share, and peak memory | 0.25, 55 MB | 0.56, 63 MB | 0.85, 64 MB |
| The same on cores that simulations were using too | 0.18, and unfinished after 46 s | 0.32, 67 MB | |
| `thin`, on such cores: bytes received for each new byte | 2.55 | 2.10 | 1.4 |

The phone in these workloads is a new member. Simulated, aa13b6f9 links to its keepers and fetches the long backlog as it would from neighbours, so 0.25 is not
its figure for a visit. In `thin` the feed's phones also ask for many bundles over links, and waste 27%.

## Phones that give more: the figure for the feed to beat

When keepers are busy, phones serve backlogs. In a trial they gave 6 Mbit/s whatever they had measured of their uplink, offered every 400 ms in place of 750, and went on
offering up to two thirds of that rate in place of one third. "Guarded" is the same, but a phone that has found its uplink's limit keeps to that:
[phones-give-more.patch](phones-give-more.patch). All three still fetch by height, and confirm a message once it is kept.

`skein-lab sim bench/scenarios/sleepers.toml`, on seeds 1 / 2 / 3, where uplinks have 10 Mbit/s. No promise was broken.

| Build | Line share p50 | Its p10 | Share of the stream read during the load | Live p99, s | Upload p99, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 0.083 / 0.082 / 0.082 | 0.019 / 0.019 / 0.022 | 37 / 41 / 40% | 9.8 / 7.3 / 7.2 | 6.1 / 5.4 / 5.6 |
| The trial | **0.133 / 0.121 / 0.125** | 0.030 / 0.032 / 0.030 | 42 / 44 / 44% | 11.1 / 8.1 / 7.8 | 8.2 / 6.8 / 7.2 |
| Guarded, two seeds | 0.118 / 0.109 | 0.028 / 0.030 | 42 / 44% | 9.7 / 8.6 | 7.6 / 6.6 |

So catch-ups run about 1.5 times as fast, and the feed should beat a median share of 0.13 here.

The trial assumes an uplink that a real phone may not have. The same scenario with 120 phones, 2 messages a second, keepers of 2 Mbit/s and
`uplink_mbit = [0.5, 4.0]` shows the cost, on seeds 1 / 2:

| Build | Share of the stream read during the load | Live p99, s | Wasted |
| --- | --- | --- | --- |
| Unchanged | 52 / 50% | 11.3 / 12.1 | 17 / 15% |
| Guarded | 52 / 49% | 14.9 / 47.2 | 19 / 20% |

There it gains nothing, and live members wait longer. My guess was that the guard would be enough. Probably a phone finds its limit only from the traffic of
its links, and so not from what it sends to visitors. **The patch is therefore not applied.** A helper should learn its rate from the transfers that it serves. [It now does](phones-serve.md).
