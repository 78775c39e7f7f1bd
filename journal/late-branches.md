# How does a late branch reach everybody without stalling the stream?

After a partition every member fetched the other side's branch, and the carrier released it on a timer. Members that the fault had spared sent three to five times their usual packets.
They waited up to 2.8 s when the timer ran out before the branch had spread. Earlier trials that fetched more slowly had stalled everybody, for that reason.

All figures are simulated, at 300 messages a second, one run a seed. They are the spared members' p99 in ms and packets a second, each in the worst second of the heal.

## What we built

A smaller side's branch *rides*: the carrier alone fetches it, and appends it bit by bit to its own bundles. Any other branch is fetched by all at a set pace, and the carrier releases it once hand-overs say that members hold it.

The earlier trial sent separate parcels, which need IDs, repair and a rule for when they may be cited. A convoy has the ID of the bundle that it carries. So it is repaired as that bundle is, and whoever has the bundle has its riders.

| 1,600 members, seed 1 | A tenth cut off | Halves |
| --- | --- | --- |
| Timers | 704 / 590, catch-up 3.3 s | 2,752 / 963, 4.3 s |
| **Riding, and release on the authors' word** | 483 / 351, 5.0 s | 704 / 876, 4.7 s |
| The final code, on fresh seed 77 | **2,752** / 478, 4.8 s | 622 / 782, 4.5 s |

Channels were sealed between the first two runs, so the seed took another path. The stall on seed 77 was a bug, and with it mended that seed has 606 / 359.

We blamed the last commit, which let carriers fetch at full speed. A log of each bundle showed two other causes. Members that leave a branch to the carrier lack nothing that they know of, so they said that they held it,
and the carrier released it with five sixths still to ride. Then members took the parked stream for a dead one after 0.4 s, and followed the small side's roster, whose carrier had just stepped down.
Now the authors' word does not release a branch that rides, and a parked stream counts as alive for 3 s. The two were measured only together.

## The steps

Each row adds to the one above. We built no oracle first, since the earlier trial had shown the saving.

| Seeds 1 and 2 | Members | A tenth | Halves |
| --- | --- | --- | --- |
| Timers | 400 | 966 / 645, 720 / 695 | 901 / 1,026 on seed 1 |
| Lost: both carriers let the other's branch ride ([patch](late-branches.patch), without the fetcher's hook) | 400 | 1,900 / 495 on seed 1 | 3,145 / 1,055 on seed 2 |
| Only a smaller side's branch rides | 400 | 1,671 / 453, 1,507 / 481 | 2,949 / 946, 1,671 / 1,123 |
| The carrier holds live bundles of the branch too; a ceiling on heights paces the fetch | 300 | 884 / 432, 1,638 / 579 | 1,671 / 1,074, 1,179 / 1,147 |
| All that the carrier delivers rides; the pace covers cited bundles; authors state a flag, not a height | 300 | 491 / 465, 507 / 503 | 638 / 940, 1,277 / 1,161 |
| Riders keep to 36 kB/s; even streams halve their bundles; a release cites all heads | 300 | 557 / 387, 835 / 403 | 802 / 953, 884 / 981 |

The losing row also had a fault that let a kept convoy's bytes be overwritten, so its waits are not a fair measure. Its pieces alone were 460 kB/s a member, against 130.

## Wrong guesses

- **That each side keeps its own trees for a while.** They merge within a second. With two carriers riding, both branches went to everybody, and the relays overflowed.
- **That releasing one bundle releases only that one.** A message that had been published twice drew its other bundle in. That was then cited without having ridden.
- **That a released head gets cited.** The carrier cites heads that have stood for a while, and another stream's head moves every 75 ms.
- **That a server can always answer.** An asker with 16 pieces of a convoy seemed to hold all of the plain bundle, and was sent nothing for ten minutes. Drawn seed 1039 at size 5 found it.
- **That this suits any channel that stripes.** Among 30 members two streams took 2.6-3.9 s to merge, against 1.7-2.4. In a world of 26 members with outages, one seed of eight stalled for 3 s. We did not trace that stall.
  So riding and the pace begin at 64 members. Among 30 the merge now takes 2.0-2.6 s. Drawn seeds reach 64 members only with `--size`.

## What is left

The targets for packets, 300 and 500, are missed. In halves, each member must get and so send about 470 kB. By arithmetic, that is 165 pieces a second over 4 s, before requests, offers and the second stream.
With a tenth cut off, most of the excess is serving that tenth's catch-up.

`long-split.toml` has ten members. Its catch-up stayed at 18-19 s, and its p99 was 2,941 and 341 ms, against 1,040 and 301. `split`, `landing` and `returning-author` at 200 members kept their p99 within 11%.

## The smaller side gives way at once

A log of `rush-kept.toml` showed the small side's stream running for 4 to 6 s after the heal. Everybody relayed it, its branch grew, and its carrier made way for a keeper that followed the other roster.
Now a side whose stream has under a third of the other's messages adopts the other's roster before it can deliver that stream. It stops within a second, and its members then catch up like any that were away.

Worst spared p99 in ms and packets a second, one run each. The later runs also have [trunks](two-tiers-of-relays.md), which are worth about 30 ms.

| | Before | A rivalled carrier keeps its crew | And the small side gives way |
| --- | --- | --- | --- |
| `peak-cut-tenth`, seed 77 | 606 / 359 | | 467 / 355 |
| `rush-kept` at 2,000, seed 1 | 1,245 / 461 | 1,376 / 402, with longer gaps | 623 / 391 |
| `rush` at 2,000, seed 903, at the heal | 803 / 431, catch-up 9.6 s | | 623 / 385, 5.7 s |

**It has a price.** The small side's new messages cite its branch, so they wait until that has ridden, and meanwhile its members no longer hear each other. They now catch up before that, so those waits count as live.
The whole run's p99 in that `rush` went from 674 to 940 ms. Riders had only 30 kB/s there.

One run of `rush-kept` stalled everybody for 1.4 s in the middle of a ride, as if something had been cited without riding. A traced run took another path, and we did not find it.

## A cut of a minute

The first runs of the long scenarios, at 400 and 700 members, showed five faults.

| Fault | Effect | Mended by |
| --- | --- | --- |
| A carrier did not count its own stream, a slip in the change above | One half gave way | Counting it |
| That half's authors all handed over at once, and filled the poll's 32 places (inferred, not traced) | A release 1.5 s after the heal | 128 places |
| With no rival left, the half's branch began to ride, though members had fetched it | With the two above, waits of 20 s | A branch that was fetched stays so: 2.9 s |
| The carrier had the branch after 3 s and lost patience 4 s later, while members were held to 11 s | 2.9 s | It waits 10 s for such a branch: 1.1 s |
| A ride's rate followed what was left, and so fell all the time | A tenth's branch took 12 s | The rate stays at its peak. But 70 kB/s is more than relays carry: 606 ms became 1,278. |

The brake had not seen that queue, because authors counted the parked branch as progress in the stream. In a crowd they no longer do.

**The two timers stay.** An author that has never heard of a short branch does not say that it holds it, so under 64 members the poll alone may never release one. And only a timer helps against a carrier that never cites a branch.

**The packets' limit, by arithmetic.** After a tenth is cut off for 12 s, a spared member passes on 90 kB of riders in about 190 packets, serves 130 packets of history, and sends about 60 for new links.
Spread evenly over the 5 s that the catch-up may take, that is 290 packets a second with the stream's 215. The target is 300, and we have 355 to 375.

## A carrier that cannot reach the branch

On `peak-cut-tenth-phones`, fresh seed 601, the ride began 5.5 s after the heal, and the run's p99 was 4,686 ms. The carrier had no neighbour that held the branch, though 30 authors a second told it what it lacked.
It now dials one of those authors and compares logs with it. That alone gave 3,219 ms, because all its links were taken and no dial left. With an unused link closed first, it gives 829 ms.

## On fresh seeds

At 1,600 members, or 400 for the long cuts, whose first two seconds are left out. Bold meets the target. Seed 601 of the second row found the fault above, so it is not fresh.

| Worst spared p99 ms / packets / catch-up s | Target | Seed 601 | Seed 602 |
| --- | --- | --- | --- |
| peak-cut-tenth | 550 / 300 / 5 | **467** / 327 / **3.4** | **541** / 318 / **4.8** |
| peak-cut-tenth-phones | 800 / 320 / 6 | **655** / 333 / **5.2** | **524** / **312** / 6.1 |
| peak-cut-tenth-long | 550 / 400 / 10 | 754 / 567 / **4.2** | not run |
| peak-cut-half | 750 / 500 / 6 | 967 / 850 / **4.5** | 885 / 852 / **4.4** |
| peak-cut-half-long | 1000 / 600 / 15 | **786** / 1331 / **11.8** | not run |
| peak-flap | 600 / 320 / 4 | 655 / 341 / **3.0** | **475** / **312** / 4.3 |
