# Can a crowd catch up without quadrupling the others' packets?

When half of a channel restarts after 10 s, the others send about 900 packets a second for two seconds. A steady stream takes 220, and the target is 600. **We did not reach it.**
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
**That is not in the product yet.** In `holdsBack` it is `Roster().Staffed()` in place of `Working`.
