# A phone stayed in the tunnel of a keeper that was cut off

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** `Sync` by keepers failed after 60 s, although the other two tunnels were in reach (real).
- **Cause.** Any packet proved a tunnel.
- **Fix.** A node tries the others while fewer than two of a channel's keepers answer, and does not begin with such a tunnel at its next wake.
- **Tests.** `TestATunnelThatReachesOneKeeperIsLeftForOneThatReachesTwo` fails without the fix. `tunnels/moves_away_from_cut_off_keeper` passes (real).
- **Cost.** The move took 4 s in that case.
