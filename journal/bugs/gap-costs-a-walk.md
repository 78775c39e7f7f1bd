# A reader went down a side branch by one message for each request

- **Found by** a tester, which was a model, on real processes. Twenty members wrote 3,000 messages each while offline, and all had everything only after 493 s. Late phones after an overload, slices that did not fit and a fleet's return showed the same.
- **Cause.** Several, which fed each other:
  - Each gap cost the holder a walk that parsed megabytes, in turn with all other walks, and was cut short after 250 ms.
  - A reader replaced its read for any new gap, also for one under a neighbour's bundle, and lost what was on its way.
  - A read began megabytes early if the holder lacked the reader's head, and a holder that was behind sent all that it caught up on.
  - A bundle that was parked in an abridged form counted as held, so its lacking texts never came in their bundle.
- **Fix.** The holder remembers the cites of the records that it has parsed, and sends all passed branches in one answer. [The journal](../repairs.md) has that design and the other changes, each with its gain.
- **Tests.** `TestAuthorsOfOfflineBranchesGetTheOthersInOneRepair` took 30 s of simulated time before, and is allowed 2.5 s. `TestAReadGoesOnBesideGapsThatItHasNotCaused` and `TestARepairThatAddsToTheLogIsReadToItsEnd` cover the reader.
  `internal/proto/feed/repair_test.go` covers the holder, and `TestBundlesThatWaitForEachOthersTextsAreCompletedByAnotherCopy` the abridged bundles.
- **Cost.** A holder keeps up to about 10 MB for a channel until 30 s after its last repair. It parses up to 512 KB every 10 ms for a channel, where it parsed 64 KB. A request has one new flag, which released holders ignore.
  At a released holder, a new reader's gap costs a walk where it once tried a rewind first.
