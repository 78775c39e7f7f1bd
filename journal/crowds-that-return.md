# Can a crowd catch up without quadrupling the others' packets?

When half of a channel restarts after 10 s, the others send about 900 packets a second for two seconds. A steady stream takes 220, and the target is 600. **The first designs did not reach it; [the last](#rationing-by-the-askers) comes near.**
All figures are simulated, with 300 members at 300 messages a second, one run each. They are the worst second of the members that were not hit, and the p99 catch-up of those that were.

| Half restart | Packets | Catch-up, s |
| --- | --- | --- |
| Unchanged | 866-883 | 4.7-4.8 |
| Servers send history only under 480 packets a second in all | 820 | 8.5 |
| Askers keep to 300 kB a second | 914 | 4.6 |
| Askers keep to 200 kB a second | 871 | 5.1 |
| Relays give history only 65% of their proven uplink | 908-926 | 4.9-5.1 |

The first two designs are in [a patch](crowds-that-return.patch). The servers' cap took a return of four in ten from 937 to 745 packets, but it doubled the catch-up after a restart, and raised the run's mean by a fifth.

## Why pacing history cannot do it

We had taken the excess for history. In the first second it is only 220 to 240 of 835 packets, at 300 members and at 1,600. The rest is the stream, and about 23 new links for each member:
handshakes, summaries, rosters, orders, listings, refusals, and answers to members that have no parents yet. **With no history at all, that second would still have about 600.**
So the returning members would have to link more slowly, or catch up from servers. We tried neither.

## What did help

**The backlogs of returning authors.** The carrier passed them on at up to 344 kB a second, five times the stream, while the same relays were serving history.
Holding them to 110 kB a second, with one copy of each hand-over, took the worst p99 of a return from 1,802 to 1,049 ms. The catch-up went from 7.3 to 11.0 s, since it includes those backlogs.

**Floods at a restart.** Between 22 and 49 restarted authors flooded an unsent message alone, which cost each returning member 200 to 300 packets a second.
Their first neighbour had just restarted too, so it told them that the channel was large, and named no crew. Waiting until the crew *works* changed nothing, for that reason.
Waiting up to a second until a crew is *named* left no such flood, on two seeds, though the worst second kept its packets.
That was luck: later 50 went alone again, since they had a crew and no census yet. An author must wait for both.

## Rationing by the askers

The first try at this had three faults, which hid each other. The floods above filled the first second. A request was charged at the size of a typical bundle, which starts at one piece, so the first round trip took six times the ration.
And a slower catch-up made members leave the stream, and fetch that as history too.

Half of 300 restart, seeds 1 and 2. The wait is the worst second's p99 of the others, from the return on.

| | Packets | Wait, ms | Catch-up, s |
| --- | --- | --- | --- |
| Unchanged | 897, 899 | 983, 704 | 4.6, 4.1 |
| No floods, and no ration | 904, 870 | 655, 589 | 4.1, 3.9 |
| Lost: servers keep to 220 kB a second in all | 661, 711 | 753, 655 | 5.9, 6.0 |
| Lost: to 320 kB a second | 710, 755 | 753, 622 | 5.3, 5.3 |
| Askers keep to 300 kB a second, and half of that at first | 682, 706 | 458, 401 | 5.2, 5.2 |
| That, but members may leave the stream as before | 733, 762 | 458, 409 | 5.6, 5.2 |
| That, but without asking the crowd's own members first and the crew last | 644, 680 | 442, 425 | 5.3, 5.2 |
| That, but members that are behind are offered the stream as before (so they still are) | 686, 702 | 466, 425 | 5.1, 5.3 |
| A third of the ration at first (seed 1) | 635 | 483 | 5.4 |
| **350 kB a second, a fifth at first, and the reply to a greeting waits for a shared packet** (seed 1) | 573 | 540 | 5.4 |

A server's cap pays for itself in refusals, 40 to 50 a second, and in stragglers that are then asked for as live gaps.
The order of asking gains nothing here. When four in ten of 200 return after 30 s, it takes the catch-up's worst second from 646 to 550 packets, so it stays.

**One ration does not fit all crowds.** With a quarter gone, 280 kB a second gave 426 packets but took 5.5 s. It now goes by the share of neighbours that trail, which gives 464 and 3.9 s.

**Charging each request at least 5 kB** cured the first round trip, and made a return of many short bundles take 83 s. The guess is now corrected by the first piece.

## What real machines added

With 2,500 real members and keepers, the return of half saturated the machines, at 1,100 packets a second from each of the others. The median wait was 19 s.
Charging 0.6 ms a packet in the simulator, and counting packets by kind, showed three more faults:

- Each new link had every unanswered neighbour told of the fleet again. That was 490 packets a second from each returning member, and is now 13.
- A request that timed out was refunded, so in a jam the ration bounded nothing. It is now charged, and halved in a jam. The halving alone gained nothing in one simulated run.
- A member that died early in a stream had not stored that its channel was large, and so flooded its messages at the restart.

With those cures, the ration and that day's changes to elections, the same real run had 692 packets a second and a p99 of 1.3 to 2.9 s. Its slowest machines were left out, and its catch-up took 15 s.
Giving rationed answers 0.4 s more patience gained nothing clear.

## The old carrier comes back too

At 1,600 members, a return of four in ten stalled the others for 3.5 to 4.5 s. At 200 to 500 it never did on our seeds. The old carrier had been offline with the crowd, and went on publishing for it.
Their own stream flowed, so they took themselves for one side of a partition. A member of a crowd now counts as merging only if it is synced. On that seed the median from publishing to delivery fell to 0.2-0.3 s.
This probably also explains an earlier catch-up of 32 s, which we did not see again: its seed took 10.8 s before any of these changes.

## What is left

In the first second, about 280 packets are the stream's and 260 the new links': summaries 60, handshakes 57, orders 46, and pings, rosters, listings and walks.
So a second with no history at all has about 550.

On two fresh seeds at 500 members, the return took 581 and 682 packets a second (target 600), and the catch-up 12.2 and 12.4 s (10). So the ration costs the crowd some time.

## A catch-up of 32 s

At 1,600 members six simulated runs of six took 31.5 to 32.1 s, so the old carrier was not the whole story. We first guessed that something waited for the stream's end, which comes 30 s after the return.

The crowd's first hand-overs make the stream look 19 s late to the carrier, which put that in the wait that it states. An author asks again after one and a half times that, or 30 s at most.
That is harmless for a message in the pool. But only a large crowd fills the pool, and a refused message was told the same. It is now told only how long it takes to make room.

With 320 members, a smaller pool and a carrier that may not make way, the catch-up fell from 17.4 to 10.3 s (simulated, one seed, with a load that ends 13 s after the return).
Two earlier trials showed little: in one the stream never looked late, and in the other a new carrier had everything handed over afresh.
