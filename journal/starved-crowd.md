# Why did a crowd drain slowly once its cores were back?

In `crowd_stays_jammed`, 900 phones and three keepers share two cores during the load, and then get twelve. [The first attempt](jams-with-keepers.md) left it failing.

A private build printed each member's state, and packets by kind, every 5 s. Figures are real unless marked. Other work shared the cores and the disk, unevenly, so the counters say more than the times.

## Four causes

1. **Members could not leave the mesh.** One that lags returned to a visit only if it was not summoned and two keepers answered it. But about 440 of 600 held something that another searched for.
   Once that no longer counted, in one run 300 had no session. The mesh's 65,000 packets a second left the keepers so little CPU that packing took about 100 s.
2. **All three keepers packed the same messages.** A later seat waited at most 1.6 s for the earlier ones, and a backlog is older than that. The log took 4.5 MB, and now takes 3.1.
3. **A swamped keeper went on sending pages.** Each channel may send 1 MB/s whatever the load, which was more than it could. Up to 30 MB waited, and it took no hello for 140 s.
4. **A slightly late keeper sent no more than that.** It refused over four fetches in five on a third of a core. So for long no visitor finished and became a helper.

## What was tried

Each figure is one run. The case allows 180 s.

| Change, each on top of the last | Settled after | Notes |
| --- | --- | --- |
| None | Not in time | 32% lacking, and 7 pushes late |
| A member that lags and is stuck leaves, though it is summoned | 150 s | Packing took 45 s |
| Keepers share a backlog by author, and answer each other's hellos first | 125 s | Each message was packed 1.1 times. A run on a crowded machine lacked over half after 135 s, and was stopped. |
| The member leaves though its keepers are silent; nothing is parked while a backlog moves | 160 s | Beside a test suite |
| A late keeper gives backlogs an eighth of its allowance | Not in time | 60% lacking, and 3 pushes late, on a crowded machine. It showed cause 3. |
| **From a wait of 0.5 s, it gives a channel a tenth of its share** | 115, 135 and 125 s | Pages went at 11 MB/s, against 4 or 5 |

- **Sharing at first made more lone messages.** A keeper whose own share waited for a sibling's bundle parked it all. The log had 2,100 to 2,700 bundles, against 1,200 before and 1,500 now.
- **Remembering a long wait for a second** cut the pages to between 2 and 4 MB/s, since single long waits are common. The next short one now ends it.
- **The simulator shows cause 1,** with 130 members on one shared processor. A keeper has logged 37 to 43 messages 40 s after the load, and with the first change 1,084 to 1,819 (three seeds).
  With a faster processor the first two changes gained nothing together: 131 s against 127 (one seed).

## The pushes

A keeper pushes only within 4 s of a poll that a sibling has answered. While starved, the keepers' sessions died, and their new hellos were turned away with the phones'.
In two runs no poll was answered for over 30 s. With siblings first, some were in four runs of five.

Counting the wait in a keeper's socket as lag, so that sessions last longer, showed no gain, and was not kept. Three of those seven runs had it, among them the one that was stopped.

## What is left

Keepers so starved that their polls take over 4 s still push nothing. We saw polls of up to 25 s. A report may also carry bundles, which then take several round trips.
