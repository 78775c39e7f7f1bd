# A keeper with no links left a message parked

- **Found by** seed 820452 of `--keepers --owned` at 802e5e08, the only failure in 500 fresh ones. Later commits passed it by timing alone.
- **How it showed** (simulated). After a revocation and a change of the list, a new keeper had no neighbour and one message parked, and stayed behind its siblings.
- **Cause.** Keepers copy only the records that stand. A message whose pass a revocation has made void waits for that pass, which takes a link. A keeper dials its sibling after three wants in vain, but with the message parked it had nothing to want.
- **Fix.** In an owned channel it goes on wanting a head that is parked, and so comes to dial.
- **A wrong guess.** A ban alone did not show it, since the banned member's join still stands.
- **Test.** `TestAKeeperWithNoLinksCopiesAMessageWhosePassIsVoid` fails without the fix. We did not trace the seed itself to this cause.
- **Cost.** Such a head is sent up to three more times.
