# Wakes failed beside a keeper with idle cores

- **Found by** a model acting as tester, at bd7c819: `wakes_collapse_beside_sends`.
- **How it showed** (real). With 5,000 wakes and 2,000 sends a second for 5 s, some wakes got no answer in 10 s. The keeper used half of its four cores.
- **Causes.** Each worker waited for the node's mutex after each handshake, so most stood idle. The keeper then turned hellos away. Their pauses doubled, and so outlasted both the load and the app's patience.
- **Fixes.** Each row adds to those above it, and is one real run on a busy machine.

  | Change | Failed, of 25,000 | p99 |
  | --- | --- | --- |
  | [No needless packing](packing-slows-unlinked-deposits.md) | 284 | 10 s |
  | An urgent call's hellos stay under 0.7 s apart for about 10 s | 0 | 8.4 s |
  | One worker hands all finished jobs to the engine, while the others go on | 0 | 0.7 s |

- **Wrong guesses.** It is no regression: 6b24e0a failed 976 and 3,249 in two runs. Its earlier figures were for eight cores. Nor was it the load's own polling: with that made rare, 141 failed.
- **Tests.** `TestAnUrgentCallEndsSoonAfterItsServerHasRoom` and `TestJobsRunWhileTheNodeIsBusy` fail without the fixes.
- **Cost.** A wake sends a dead keeper about 15 more hellos in its first 10 s. A storm of tens of thousands of phones was not run again.

## A third cause: one handshake for each turn

The case needs twelve quiet cores, and was not run for this. These figures are real, from `skein-bench keeper` with the keeper on one core, and 1,500 to 2,200 cold wakes and 600 to 1,500 sends a second.

- **How it showed.** Near the keeper's capacity its line of handshakes stayed full for a second at a time, and it refused about 3,000 hellos in that second.
- **Cause.** The goroutine that runs handshakes yielded after each one, so the fronts and their refusals got the core in between. Many heads play no part in this case: its phones are new, and get the list as before.
- **Fix.** It runs for four times as long as its last yield took, as the engine does. With a factor of one there was no clear gain.
- **Result.** In eight pairs of runs the wakes' p99 was 78 to 769 ms before (median 385), and 43 to 323 ms after (median 70). It was worse in one pair. At 3,500 wakes a second the keeper served 2,000 and 2,090 before, and 2,460 and 2,120 after.
- **Tests.** Only the benchmark shows this.
- **Cost.** The median send took about 1 ms longer. Wakes with tickets were not measured beside a flood of handshakes.
