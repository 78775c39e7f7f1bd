# How does the stream keep flowing when half of its relays die at once?

All figures are simulated, at 300 messages a second. They are the worst second's p99 wait, in ms, of the members that no fault hits.
To afford many runs we mostly used 300 members. *Phones* are those of `rush.toml`, most behind NAT, with uneven uplinks.

## The problem

With the carrier and half of 500 phones killed, the channel collapsed: a median of 4.7 s, and refused sends. We printed each second's gaps with the number of members that held them.
Several bundles had **one holder, their publisher, for six seconds**. Others gained only tenfold in a second. Four things combine:

1. A parent was judged by the whole bundles that it missed, and few became whole. Silent neighbours were pinged only if the stream stopped, and only from 1,024 members.
2. The first bundles after a stall have 30 kB, so each piece is seeded once. Half of those went to the dead, and one ack ended the reseeding. Fewer pieces were out than rebuild the bundle.
3. Members held different pieces, but answered only from whole bundles.
4. Askers spare the crew, so the only holder was hardly ever asked.

## Cures

The carrier and half of 300 phones, seeds 1 and 2. One seed varies by a factor of two between similar builds, so only the larger steps are sure.

| | Seed 1 | Seed 2 |
| --- | --- | --- |
| Unchanged | 5,767 | 4,325 |
| **Roll calls by pieces, swapping, and reseeding until enough are out** | 1,901 and 3,342 | 1,475 and 1,933 |
| Without the roll calls | stalled to the end | 3,342 |
| Without swapping | 3,342 | 3,015 |
| Without the reseeding | 3,932 | 1,966 |
| All three, and two neighbours are asked at once | 1,638 | 1,737 |

Then on 300 even members, with a standby alive. Each row adds to the last one kept.

| | Seeds 1, 2 and 4 |
| --- | --- |
| As above | 1,114, 1,638, 934 |
| Not kept: a standby calls the roll as it steps in | 1,049, 1,540, 983 |
| That, and **all parity for 0.6 s after a roll call** | 1,376, 1,114, 901 |
| That, and **half of the siblings get each piece, and two are asked for a bundle of any size** | 950, 999, 852 |
| Not kept: ask again a third of a round trip after a partial answer | 934, 999, 852 |
| Not kept: a stream counts as stopped after 200 ms, not 300 | 1,032, 950, 754 |
| Not kept: ping the doubted half as often, with no standby's call. It saved no packets either. | 1,147, 1,081, 721 |

At 1,600 members, with quicker elections and other changes too. Each is one run: before on seed 1, and after on the fresh seed 901. No promise broke.

| | Before | After | Target | Packets a second, before and after |
| --- | --- | --- | --- | --- |
| `peak-kill-half` | 3,736 | 1,638 | 2,000 | 866, 839 |
| `peak-kill-quarter` | 3,015 | 1,540 | 1,500 | 628, 581 |
| `peak-kill-half-carrier-phones` | 3,932 | 1,245 | 1,000 | 802, 790 |
| `peak-kill-half-carrier`. On 901 nobody carried for a second, so the standbys probably died too. | 1,245 | 1,704 | 750 | 821, 915 |
| `peak-churn` | 2,425 | 950 | 1,000 | 867, 535 |

## What went wrong on the way

**Swapping passes on bytes that nobody has checked.** Always on, it failed the story that no altered byte is relayed, and rightly. Signing every piece would add 12% to all bytes.
So a member swaps only while over an eighth of its neighbours are in doubt, and only what its parents sent. A false piece then costs one more hop of members a fetch.
Swapping only signed pieces would close that, for about one more round trip. We did not build it.

**False alarms.** At first any quarter of silent parents called the roll, 0.2 to 0.7 times a second in congested channels, where pieces are merely late. Now the bundle must also be short, or a third silent, and this sign counts once in 4 s.

**Pinging the dead.** Once three links are in doubt, they get every third ping and no fresh dial. With half of 300 dead, the first two seconds' pings fall from 144 and 85 to 101 and 25, and 70 hellos to under 16.

## The limit

In the trace of one run, the standby's first bundle leaves 0.12 s after the deaths. Three bundles show the silence, a timeout confirms it, and a round trip swaps: about 0.45 s. With the steady p99 of 0.36 s, that is 0.8 to 0.9 s.
To do better, links would have to be watched all the time, or parity sent for deaths that have not happened.

## On seeds that we had not tuned on

These are simulated, with 1,600 members and all the cures. Packets leave out the run's first second, in which the cold start alone takes about 615.

| | Seeds | Worst p99 of the spared, ms (target) | Their packets a second | Catch-up, s |
| --- | --- | --- | --- | --- |
| `peak-kill-half` | 941 | 2,031 (2,000) | 603 (600) | 5.5 (6) |
| `peak-kill-quarter` | 941 | 1,507 (1,500) | 425 (450) | 3.9 (4) |
| `peak-churn` | 941, 942 | 1,114, 573 (1,000) | 552, 512 (400) | 5.8, 5.7 (6) |
