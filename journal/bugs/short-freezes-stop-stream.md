# Short freezes stopped a stream between two members

- **Found by** the case `catch_up/stream_outlasts_short_freezes`, which was open at bd7c819.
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

## The rest

The case allows 3 s, and 4 of 74 further runs were over that, at up to 5.0 s (real). A model traced these causes.

| Cause | Fix |
| --- | --- |
| A busy holder was asked again with the same patience, and refused again | It gets the time that it has named |
| It refused an asker because of that asker's own queued answer | Only another's counts |
| One freeze used up a bundle's six tries, and its pieces were dropped | They are kept for 4 s |
| Answers that never left used up the neighbour's live share, so repair ranked with history | An only neighbour is not held to that share |
| A shaper's burst after a pause proved 400 KB/s on a line of 250 | After a cut, a path's proofs allow for 25 ms more |
| One frozen stamp made a cut pause for a second. Three close ones cut the rate to 2.5 KB/s (simulated). | Neither counts as a queue |

- **Result.** 50 of 50 runs side by side passed, at 0.8 to 2.5 s (real).
- **Tests.** `TestShortFreezesDoNotStopAPairsStream` fails on 2 of its 20 seeds without the fixes. The first three rows have tests in `fetch` that fail without them. The others have none of their own.
- **Taken out again.** Never ranking a pair's next bundle with history slowed a catch-up on 32 kbit/s from 94 to 128 s. Having a new path's controller ignore its first stamps failed one seed of narrow downlinks (both simulated). Making a publisher wait for queued answers gained nothing (real, 50 runs each).
- **What is left.** Answers leave in the order of asking, and not oldest first. With the first two of those rules still in, 4 of 400 simulated seeds stood still for 3.1 to 4.4 s. That was not measured again.
- **Cost.** The jam with keepers settles in 54 s, and did in 42 s with those two rules (simulated).
- **Applied later.** These rules first lay unapplied, because seed 56000248 of `fuzz --brief` failed with them, for a cause that was never traced. They went in with [the fix for weak carriers](stranded-bundle-spreads-slowly.md). That seed's test passes on that code, which may be by timing. The case passed 3 of 3 times there, with standstills of 1.2 to 1.8 s (real).
