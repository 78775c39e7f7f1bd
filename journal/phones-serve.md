# How much can phones give each other?

With three keepers, phones must send most of the largest channel's bytes. All figures are simulated, and are single runs of seed 1, unless marked.
The *share* is `catch_up_line_share`: how much of a woken phone's line brings new messages.

## The problem

In 90 s of `peak-asleep-three.toml` the first feed had a median share of 0.055, and a live p99 of 5.9 s. On real machines a seventh of the network had a share of 0.0006.
[Slices](slices.md) alone changed nothing. A trace of every offer, introduction and slice showed why:

- A phone offered only once it had caught up, so the supply fell as the demand rose.
- A helper gave half of what its links had proved, and often far less.
- Up to nine requests for helpers in ten came back empty, and were repeated every 300 ms.
- A phone that a keeper had admitted stayed with it at 1.5 Mbit/s, and never asked for help. Followers of an overloaded keeper lagged by up to 15 s.
- A keeper counted the records that a reader skips as backlog, and so refused phones that lacked almost nothing.

## What each step gained

"Mid" is 600 phones with the channel of `peak-asleep-three.toml`, `author_skew = 1.1` and keepers of 40 Mbit/s. Its runs had 60 s of load and were cut off 11 s later, so their p10 means nothing.
The steps were measured in turn, and not each by itself.

| Step | Scenario | Share p50 / p10 | Live p99, s |
| --- | --- | --- | --- |
| Before the feed, and with [phones-give-more.patch](phones-give-more.patch) | `sleepers.toml` | 0.082 / 0.019, and 0.125 / 0.030 | 7-11 |
| The feed with one helper at a time | The same | 0.034 / 0.011 | 14.0 |
| Slices, a learnt rate, and offers from phones that are behind | The same | 0.064 / 0.021 | 38.8 |
| Requests wait for offers, slices change hands less, and slow reads turn to helpers | The same | 0.133 / 0.091 | 11.9 |
| The same build | Mid | 0.35 | 8.5 |
| A follower that lags turns to helpers | Mid | 0.36 | 1.8 |
| The last slice stands at a helper | Mid | 0.35 | 0.95 |
| The last round of slices is cut at once, and phones offer from 128 KB | Mid | 0.37 | 0.94 |
| All of it, with the keepers' budget of 85% | `sleepers.toml` | **0.148 / 0.104** | **1.4** |

| `peak-asleep-three.toml` | Share p50 / p10 | Live p99, ms | Woken confirmation p99, ms | Upload p99, Mbit/s | Keepers, Mbit/s each |
| --- | --- | --- | --- | --- | --- |
| Target | 0.4 / 0.2 | 450 | 1,000 | 8 | |
| 90 s, before. It had not settled after 60 s. | 0.055 / 0.040 | 5,865 | 614 | 6.2 | 50 |
| 90 s, after, with keepers that give sessions a third of their uplink | 0.43 / 0.32 | 496 | 692 | 6.7 | 58 |
| **All 300 s**, with the budget of 85% and followers. Every promise held. | **0.41 / 0.28** | **569** | 659 | 7.3 | 84 |

**The live p99 misses its target.** In Mid, most of the late deliveries are at a phone that has caught up in the last two seconds. It has been turned away as a follower, and has no links yet. Joining the mesh before the catch-up ends was not tried.

Most of the long catch-ups in a run of 90 s are those at its end, when all sleepers wake.

`bench/scenarios/helpers.toml` has 60 phones. On real processes with `--together` on two cores, its share was 0.29 / 0.18 and its live p99 662 ms. A slightly later build had 0.39 / 0.19 and 662 ms in the simulator. Every promise held in both.

## The helper's rate

A fixed 6 Mbit/s had hurt the live stream on thin uplinks. Two ways to learn the rate were weighed. The mesh's packet trains need links, which a visitor lacks. So the readers report the queue that they see, and the helper backs off.

| 120 phones with uplinks of 0.5 to 4 Mbit/s, seeds 1 / 2 | Live p99, s |
| --- | --- |
| Before the feed | 11.3 / 12.1 |
| With the patch | 14.9 / 47.2 |
| The feed with one helper at a time | 46.0 / 99.6 |
| Now | 10.6 / 12.3 |

So serving costs the live stream nothing that this scenario can show. It is also no better, since those uplinks cannot carry the demand.

Telling the helper's queue from the reader's took four tries.

1. Any report over 12 ms cut the rate. A stale report cut it again in each round trip, and a live burst counted too. Many helpers sat at 4 KB/s. A queue must now stand for 100 ms, and a report needs a fresh cell.
2. A reader with one helper blamed it for the reader's own thin line. A flow that is alone now reports nothing.
3. Taking off the least queue of the other flows was too noisy on a thin line, where one packet takes 37 ms. The reader now takes off the mean queue of all its cells.
4. A short stream used to leave in one burst, whatever the budget. On a phone that filled the uplink at the start of each slice.

## Finding a helper

A request that finds no offer waits at the keeper for up to a second, and the next offer answers it. Readers with the fewest helpers go first, which shares a scarce supply evenly with no accounts.
Giving out helpers only while the stock exceeds what a reader has would do that too. It was dropped on paper, since it keeps helpers idle.

A phone did not know that its NAT is symmetric until two keepers had refused it, and was given six helpers that it could not reach. Now each request carries the address that another keeper has seen.

Not tried: letting a phone behind a symmetric NAT serve public readers, and finding out which woken phones are public. Readers behind symmetric NATs, a quarter of all, depend on the few that know it.

## Two rigs for one figure

`bench/cmd/behind long` gave 0.43 of the line on a quiet machine, where a second rig gave 0.78 to 0.83. A profile showed three quarters of the phone's CPU in idempotency keys.
The phone was its channel's only member, so the lab had made it the author of all 180,000 messages. With another author the same node gets 0.83 to 0.84 (real, three seeds), and the second rig is deleted.
**That gain is the benchmark's, not the node's.** Headers and the first second leave about 0.85. A restored device that gets so many of its own messages back is still that slow.

`bench/cmd/behind thin` now gives 1.30 and 1.33 bytes received for each new byte, and 1.8 in both directions (real, two seeds). The target is 1.4, and it was 2.1. That was measured after many changes, and we did not find out which one did it.
