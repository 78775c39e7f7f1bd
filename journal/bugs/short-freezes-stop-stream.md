# Short freezes stopped a stream between two members

- **Found by** the case `short_freezes_stop_stream`, which was open at bd7c819.
- **How it showed.** One member sent 1.3 Mbit/s over 2, and either was frozen for up to 0.8 s every second or so. The other's stream stood still for up to 20 s (real).
- **Causes, and their fixes.** Each row adds to those above it. All runs are real, on a busy machine.

  | Fix | Longest standstill, s | Runs |
  | --- | --- | --- |
  | None | 7.3 to 18.3 | 5 |
  | A thawed node keeps its rates. It forgot them at each `SIGCONT`, and its first cut then went to a twentieth of the line. | 6.3 to 14.7 | 4 |
  | Stamps that one neighbour has read all at once are no queue | 5.0 to 10.2 | 8 |
  | A full path is shared between classes, as a full uplink is | 2.6 to 7.9 | 4 |
  | A class keeps its turn through a path's hold. It lost it each time, so answers got 9 packets beside 3,437 published ones. | 1.1 to 4.7 | 21 |

- **Tried in vain.** We first blamed the fetcher, since it asked for the same pieces for seconds. A patience of 2 s at an only neighbour, and no refusal of its repeated requests, gave 0.9 to 3.1 s in 12 runs, against 1.1 to 2.7 without.
- **Tests.** `TestAnOnlyNeighboursFreezesAreNoQueue` and `TestAnswersGetTheirShareOfAPathThatAStreamFills` fail without the fixes. Only the case covers the first.
- **Still open.** The case allows 3 s, and 4 of those 21 runs were over that. In a like run, refusals had made the receiver drop a bundle's pieces, and fetch it again as history.
- **Cost.** None was measured.
- **Not taken.** With [this patch](../short-freezes.patch), 50 of 50 real runs pass. But it fails brief seed 56000248, which is not traced.
