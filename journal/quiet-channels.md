# Spreading a quiet channel: lazy push, and fixed parents

All figures are simulated.

## The problem

`everyday.toml` allows 0.1 Mbit/s at 10 messages/s. That is 1,250 bytes for each delivery, and one packet
with a message is about 350. `village.toml` has no such limit, but wants a p99 of 400 ms among 50.

## Large channels

`everyday.toml` at 2,000 members, 30 s, one seed. The variants are `T_*` settings of c7aa25d and its neighbours.

| Design | p50 / p99, ms | Upload, Mbit/s |
| --- | --- | --- |
| Plain flood over 8 links (the baseline) | 195 / 265 | 0.208 |
| Carried, whole bundles every 100 ms | 219 / 551 | 0.125 |
| Carried, every 200 ms, 1.5 copies | 302 / 696 | 0.099 |
| Solo, 2 copies and 1 announcement | 151 / 745 | 0.110 |
| Solo, 1.6 copies and 2 announcements | 162 / 750 | 0.095 |
| Solo, 1.3 copies and 3 announcements | 163 / 674 | 0.097 |
| Solo, 1.3 and 2, with announcements also riding on other packets | 163 / 610 | 0.095 |
| The same, each request sent twice | 160 / 573 | 0.096 |
| **Solo, 1.1 and 3, with both** | 161 / 504 | 0.088 |

The plain flood is twice as quick, at twice the budget. We kept lazy push because phones pay for bytes all day.

We expected more copies to shorten the tail. They do not: the tail is the members that hear nothing at all
and wait for a later message to cite what they lack. An announcement prevents that for a fifth of the
price, and a twenty-fifth when it rides on another packet.

Summaries cost 214 bytes a message until they were compared promptly with only four neighbours, and
less often while messages keep coming. Then they cost 83.

## Small channels

`village.toml`, three seeds:

| Design | p99, ms | Bytes a delivery |
| --- | --- | --- |
| Carried | 351-598 | 1,880-2,230 |
| Solo, 4.5 copies drawn by lot | 314-361 | 2,350-2,430 |
| Solo, 3.5 copies drawn by lot | 317-375 | 1,750-1,840 |
| **Solo, 4 fixed parents** (5256e70) | 167-216 | 1,710-1,760 |
| Plain flood (the baseline, real processes) | 150-163 | 2,600-2,870 |

Copies drawn by lot are Poisson, so 3% of members get none and ask, which doubles their wait. Four fixed
parents all fail once in 2,000 times. In a large channel the same would cost four copies where one is affordable.
