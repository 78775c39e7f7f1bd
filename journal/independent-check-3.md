# The third independent check

Late marks, recovery, leaving and retention were all rebuilt after ee477e0. A model that wrote none of that code listed the promises
from the documents, tried to break them on real nodes, planted bugs, and read every change to an existing test.
It found eight faults. None needs a hostile member.

## The promises

| Promise | What was checked |
| --- | --- |
| A send that returned is not lost | Every member ends with it, unless its author was wiped or restored before anybody had it |
| A retry under a key sends nothing twice | Every send has a key, and is retried through faults. After a restore, a key from after the backup is retried. |
| Confirmed means on another member's disk, and that member is staying | Sampled under load. Staged with leavers that restart, and with all holders leaving. |
| One bad neighbour delays a confirmation by about 10 s | Staged with a frozen, a full, a one-way and a restarting neighbour at once |
| Each message enters a log once, under the ID that its send gave | Every entry of every log |
| Positions have no holes, and are stale after a wipe or a restore | Every entry, and the old position after each such fault |
| No unmarked entry comes after one that follows it | Each payload lists what its author had sent and read |
| Only a member that gave up or joined from now sees `Late`, and a mark lasts | Every entry. Staged through a restart and a restore, and at a newcomer behind such a member. |
| `Sync` brings what the neighbours had | After each fault, against what all six others had read |
| Missing takes 27 s and no connected holder, and every search ends | Reports are held against a keeper that never fails. Staged with a keeper that is away for 22 s. |
| Whatever a member goes without is reported, durably | Each absent message must lie under a reported gap, or among the entries trimmed unread |
| A full disk or outbox is an error | Disks are filled under load, also across a restart |
| A restored or damaged node has its own messages back before it sends | Its next message claims to follow them, so the order check covers this |
| Limits are kept, and trimmed text is in no file or backup | Every file is searched for the text |
| Folders of ee477e0 and cbd3bc4 open whole | Members upgrade one by one under load. Staged with kills during the first start. |

## Method

All runs use real `skein node` processes over HTTP, each in a network namespace of its own, on a shared machine at a load of 20 to 60.

- **Recorded runs.** Seven members write 7 to 175 messages a second between them, usually 50, at 10% loss, for 60 to 100 s. Six are killed, stopped, frozen, cut off, split, paused,
  put to sleep, restored from backups and plain copies, wiped, filled, damaged, upgraded, or leave. They keep everything, or mix limits and from-now, or all trim.
- **Staged cases.** 64 variants of the known kinds of fault. Some were written to isolate what a recorded run had shown.

From 446ea27 to 6ae7ffd there were 63 recorded runs, with 194,404 sends, 1,781,475 entries read, 2,959 of them late, 1,979 syncs and 2,431 faults.
No log repeated a message or had an unmarked one out of order, and no mark appeared where it may not. Eight runs failed: five on the faults below, and three
on rules of the checker's own, further down. Fourteen fresh seeds on 6668ff4 broke nothing. On 6ae7ffd, 58 of the 64 staged cases pass.

## Faults

| Fault | Cause | State at 6ae7ffd |
| --- | --- | --- |
| Four or more holders all leave while a member is away, and take a confirmed message with them | Only a confirmation by fewer than three marked a possible last copy | Fixed by 78cf3b6 if the leavers have a link. Paused or just started, they still all delete it, and `promises.md` was narrowed to say so. |
| A restored backup repeats a key and sends out of order, while the holder restarts for 15 s | Three neighbours ended the recovery, though all three were stale | Fixed by 78cf3b6 |
| `GiveUp` on a full disk succeeds, and gives nothing up | It waited for the commit after the one that failed | Fixed by 78cf3b6 |
| A former carrier that is offline keeps expired messages and their text | It asked for receipts for its bundles only once trimming was due | Fixed by 78cf3b6. **Open** if the limit is first set while it is offline. |
| One bad byte makes a member that trims skip hundreds of new messages, which connected members hold | The record was trimmed unmended, under a height that covered every author | Fixed by ff9c476. A lost `floor` file still does it, with a report, and the promise now names that. |
| **A member at a gap reports nothing missing while it goes on writing,** and so cannot give up | Its own messages counted as the progress of a catch-up | Staged, it now takes 39 s (9c6fb55). **Open** under load: the run that found it again had no report in 90 s. One more, made to time the report, took 53 s. The cause is not known. |
| A member from now that loses the file `waived` silently skips what was written while it was off: 96 of 100 | That file was the only record of its start, so it chose a new one | Fixed by 9c6fb55 |
| With `log/ID` and `ID.sent` both deleted, a node repeats a key and sends before its earlier messages | It takes itself for a member that has never sent | **Open** |

The recorded runs found the fifth, sixth and seventh. The sixth needs only a user who keeps typing.

Two things keep the promises and may still surprise. A member from now got 86 and 132 old messages, marked late, probably as the heads of a neighbour that was catching up.
And a carrier's bundles that repeat a message kept up to 29 texts in a member's files that its log did not have, which `storage.md` allows.

### What was no fault

- **Two failed syncs in the founders' recorded run.** The member had been wiped and had joined from now. The two messages were from before its start, and came afterwards, marked late.
  That recorder did not know the mark.
- **A member lacked one message after an upgrade from cbd3bc4.** The record shows that the old binary passed over it, 5 s before the upgrade. The checker now counts such losses apart.
- **In two runs a gap named a message that the member had delivered.** Damage had taken its record of trimmed IDs, and the documents allow this. The checker now counts these apart too.
- Three staged cases were wrong, and were corrected: two forbade late history at a member from now, and one did not retry a read that met a damaged record.

Power cuts were not tried, since a killed process keeps the page cache. Where all members trim, the record shows only in part who held what.

## Planted bugs

Each was planted alone, and run against the tests of its area, not the whole suite. Some have more than one place today.

| Bug | Fails |
| --- | --- |
| Giving up borrows an empty cut | `TestSkipMarkerBorrowsACutOrElseMarksAllLowerMessages` |
| A message that is left out of a packed bundle is not reported, in the store | `TestForgettingIsExactOnBothSides` |
| The same, in the engine | Nothing. Now `TestMessageThatIsLeftOutOfAPackedBundleIsReportedByID` |
| A start from now believes any height | `TestStartReachesNoHigherThanMostNeighboursSay` |
| Members that keep everything have no vote, in either rule | `TestSettingsGiveUpOnlyWhatOthersHaveTrimmed` |
| The same, by never casting it | `TestLiarMakesAMemberWithRetentionNeitherDeafNorMute`, and one more |
| A stripe's signature is not checked | `TestSkippedSignatureCheckOnStripesIsCaught` |
| A fetched bundle's is not | `TestSkippedSignatureCheckOnHistoryIsCaught`, and the one on packed bundles |
| A carrier does not check what it packs | None of the tests named for signatures. Now `TestSkippedSignatureCheckOnHandedMessagesIsCaught` |
| A commit syncs nothing | `TestAgainstTwin`, and others |
| The real disk leaves out a commit's first sync | Nothing. Now `TestSkippedFsyncOfACommitIsCaught` |
| A quorum of one | `TestConfirmationTakesAQuorumOfThree` |

## The changed tests

The lines removed from tests, the judge and the audit were read from ee477e0 to 6ae7ffd. Most follow a rename or a format.

As strict, or stricter:

- The judge and the audit lose their excuses for unordered ancestors and restored authors. They now fault false gaps, false marks, and a false "missing" that a member with retention holds.
- A story no longer excuses every absent ancestor under a floor. The rogue sends every kind of frame.
- `TestGivingUpWhatEverybodyHasRemoved` waits for confirmation first, and asserts the same.
- `TestTrimStopsWhereItIsTold` has four steps for three, and checks the need for a proof.
- `TestGivesUpWhatIsMissing` follows the page's new words. They no longer give a count, which was one of IDs and not of messages.
- `TestCutOutLosesOnlyItsRecord...` had stopped requiring that an unrelated chain flows meanwhile. It does again.
- `TestLeaveThatFailsLosesNoLaterMessage` no longer skips the failures that close the channel.
- Earlier easings are undone: a liar's credit of 130 bundles, the brake's endless gap, and most of the bounds on trains.

Following a change of design that was ordered:

| Where | Why |
| --- | --- |
| `TestStorageCapBounds...`, from 15 s to 42 s | There is one way to give up, with the full wait of 27 s |
| `TestGivingUpALostQuestion...`, the store's tests of `Pass` and `Adopt`, and its twin | What was given up now comes, marked. A borrowed cut keeps nothing out. `waiver_test.go` has the counts and the durability. |
| `TestSendAfterTheLogWasCut...`, `TestTwoCopies...`, `TestFolderKnowsItsLostKeys...` | A node that knows of a loss refuses new messages. The last two retry while it does. |
| `TestConfirmationTakesAQuorumOfThree`, from a minute to 10 s, and `TestBlockedNeighbourCountsAsOutOfReach`, removed | Fewer receipts do after 10 s, whatever the cause |
| `TestSlowLineGetsItsHistory...`, and the two stories of a quiet channel beside busy ones | The same bounds, on the median of three seeds |
| The tests of stripes, orders, crews and bundle gaps | The code follows the bundle's size and the loss, and the roster outlasts silence. The tests of bids, stand-ins and lulls went with their rules. |
| `TestMemberThatStaysGets...` gives a witness 2 s to go, and `TestNothingIsDecidedAlone...` lets a catch-up put a report off only for so long | The fixes above |

Easings:

| Where | What |
| --- | --- |
| `TestAuthorIsHeardAfterEveryCopy...` | Refusing sends is ordered. But saved messages that follow a lost one are now dropped at `GiveUp`, and counted. They used to stay, stranded. |
| `TestTrimReadsALargeSegmentInSlices` | It is gone, since trimming runs in the commit. No test holds the 4 MiB that a commit may read. |
| `TestStrongPhonesRelayAndWeakOnesRetire` | The weak uplinks are weak from the start. They used to fall after the links stood. It also bounds a median now. |
| `TestGrantsFollowTheUplink`, `TestBurstCutsGrantsWithinASecond` | A gigabit relay may grant 66 slots, and it was 58. The burst has 45 children, and it was 40. |
| `TestAnyMemberStripesAMessageOfAnySizeOnce`, `TestSeedsFollowTheLossAndTheUplink` | 95 seeds do, and it was 144. A relay may get none. |
| `TestEnoughPiecesRebuildNearlyEveryBundle` | It is new, and was then widened: 2.4% of the bundles of two or three pieces may fail, and it was 1%. |
| `TestAProgramOnAStoppedNodesPort...` | A request that is under way at the kill may reach the other program. Its pass must then fail on the node. |
| The judge | A holder is excused for 30 s after a return. A message may stay unconfirmed if its other holders have all gone. A start from now may be dated later, so more counts as history. |
| The audit | A gap in history is a fault only if a steady member held it. Its start from now moved in the same way. |
| `promises.md` | It was narrowed three times for the faults above: leavers must reach each other, a lost record of IDs skips new messages, and a catch-up may put a search off by 81 s. |

## The repeat at 5f2259e

Another model that wrote none of the code repeated the check after the round's last fixes, with fresh seeds, on eight cores of a machine at a load of 15 to 65.
No rule was relaxed, and each count is from the first run. It found one new fault: a loss that used to be reported is now silent.

### The promises

The list above still covers the documents, and `promises.md` is as it was at 6ae7ffd. Since ee477e0 it has been narrowed in these ways:

- Fewer than three receipts confirm after 10 s of asking. They used to only if the sender could reach no more.
- A message that was given up may still come, marked `Late`. It used never to come.
- A catch-up may put a search off by 81 s. Arriving history could by 27 s, though a catch-up that made progress reported nothing.
- A member that has lost its record of trimmed IDs skips new messages.
- The promise about leavers is new, and was cut back to those that can reach each other.

Two more came after 6ae7ffd, in other documents. `limits.md` says that an author that is catching up has its messages only in its outbox.
`retention.md` reports a restored author's message under the horizon only while it spreads as new, or once its author packs it anew. `promises.md` still says without a condition that it is reported.

### The runs

| Part | Result |
| --- | --- |
| Staged cases, real | 58 of 64 pass. The six are those that failed at 6ae7ffd, and one of them is worse. |
| Recorded runs, real | 14 of 15 pass: 48,266 sends, 460,004 entries read, 1,600 of them late, 444 syncs and 663 faults. No log repeated a message or had an unmarked one out of order. |
| Planted bugs | All 13 are caught. One had to be moved, since its line had changed. |

**The new fault.** A member that trims loses its `floor` file, and an author that was away then writes. The member skips that message, as it did before, but may no longer report it.
A minute later it has a reply to the message, and `Skipped` is 0. That breaks "skips and reports". The case was already on the list of failures, so only its output showed the change.

The cause is 6cb98e1. To end false gaps, `arrivedOld` counts a covered bundle as delivered, with no report, if it was fetched and not pushed.
But after such damage a blind height covers every chain, so a new message is covered too.

| Build | Runs in which the loss was silent |
| --- | --- |
| The parent of 6cb98e1 | 0 of 3 |
| 6cb98e1 | 3 of 3 |
| 5f2259e | 2 of 4 |
| 5f2259e without that shortcut | 0 of 6 |

**The recorded run that failed** (seed 306) upgraded from cbd3bc4. A member lacked 18 messages with no report. The record shows that the old binary passed over all 18, at least 9 s before its upgrade.
A later restore kept the hole, and the checker does not follow such a loss through a restore. It is no fault of 5f2259e.

### Open at 5f2259e

- The silent loss above.
- Four leavers that are paused or just woken all delete a message that an absent member lacks. That is two staged cases.
- A limit that is first set on a former carrier while it is offline leaves expired text. That is two more.
- With `log/ID` and `ID.sent` both deleted, a node repeats a key and sends out of order.
- A report of a missing message is slow under load. The two runs took 43 and 77 s, against a bound of 90.
- **Drawn seed 701979** (simulated) has 4 deliveries lost and 23 out of order, with rollbacks and members from now. The seed passes at 6ae7ffd. The cause is not known, and is not that shortcut.
- **Drawn seed 703918** (simulated) never confirms 55 messages that another member has. It fails at 6ae7ffd too.

### A hold that was fitted to the test

In drawn seed 810250, a member whose neighbours have all vanished keeps 21 of its own saved messages out of its own log. Commit 97abeca cut that hold from 10 minutes to 5, and the seed passes.

| Hold | The test's time to settle | Result |
| --- | --- | --- |
| 10 minutes | 10 minutes | Fails |
| 10 minutes | 20 minutes | Passes |
| 5 minutes | 10 minutes | Passes |
| 5 minutes | 5 minutes | Fails, with 21 again |

So it halves the wait and fits the test, and does not remove the cause. Nothing was lost under either hold.

### The simulated disk

Deltas and cloning on write do not weaken a power loss. The code that undoes unsynced writes is unchanged, and every change to a cloned file copies it first.
We ran 60,000 random steps on up to four clones, against the disk of ee477e0 and a plain model. In 6,565 full power losses the file went back to exactly its synced bytes,
and in 6,752 random ones it matched the old disk.

### The tests changed from 6ae7ffd to 5fd46c7

The judge changed only in an import, and the audit not at all. Nine tests are new. `TestForgettingIsExactOnBothSides` follows a changed signature.

| Test | As strict? |
| --- | --- |
| `TestManySideBranchesAreListedAndNotWalked` | **No.** Seed 1 had to catch up in 8 s, and takes 8.3. Now it may take 10, with a median of 8 over three seeds. Over 20 seeds the median went from 5.6 s at ee477e0 to 6.5. The old form failed at 6ae7ffd too. |
| `TestStandbyCoversWithin150Milliseconds` | **No.** Covering is as quick, but the standby has 800 ms to take the place, and had 300. That follows a change of design. |
| `TestFewMessagesMakeAChannelBusyIfMostPacketsAreLost` | **No.** It sends 19 messages a second, and sent 16. The threshold rose. |
| `TestSeedsFollowTheLossAndTheUplink`, `TestNewPublisherSeeds...` | **Not quite.** The figures follow seven pieces in place of six, and one range grew from 30-33 to 33-39. |
| `TestChildGetsOnlyThePieces...`, `TestParityIsFixed`, `TestGapFollowsTheRoundTrip...` | Yes. They pin exact new figures. The last has two new inputs for two old ones. |
| `TestLowHeadsAreFetchedOnceTheirHolderStandsStill` | Yes. It follows a new wait of 2 s, and checks both sides of it. |
| `TestTheAlarmIsNeverEarly...` | Removed with the late alarm that it tested. The alarm that came back has no test of its own. |

Of the earlier easings, these have **not** been put back:

| Test | State at 5f2259e |
| --- | --- |
| `TestStrongPhonesRelayAndWeakOnesRetire` | Its workload of ee477e0 fails on all three seeds. Weak phones upload 0.52 to 0.57 of what strong ones do, against a bound of a third. |
| `TestEnoughPiecesRebuildNearlyEveryBundle` | Its bound of 1% fails: 87 of 5,000 bundles of 1,200 bytes are not rebuilt at a loss of 20%. |
| The tests of spreading in 9b9cf5f | Still 66 slots for 58, 45 children for 40, and 95 seeds for 144. A relay may still get no seed, though all that it gets must now be of its colour. |

## The repeat after 7ae59e7

A model that wrote none of the code ran the staged cases and the recorded runs once more, on real nodes at 12a8574, with fresh seeds. The planted bugs were not repeated.
All 15 recorded runs pass, with 50,142 sends and 452,963 entries read. Of the 64 staged cases, 57 pass. The six known ones still fail.
The member that loses its `floor` file still skips the new message, but in this one run it reported it by ID.

The seventh failure is new. With an old copy of its segments, an author's next message was in its outbox and not yet in its own log when the case read that log.
The case waits for another member to have the message, but not for the author, and `embedding.md` allows the author a delay. It ended in its usual 15 s, so no wait ran out.
That points to a race in the case, but is not proved: 18 runs made to time the delay did not show it. The case is unchanged, and counts as failed.

`TestRetryAfterALostReplyPostsOnce` had failed once under load, and 12a8574 replaced it with a form that also loses reads of the log. The test was wrong, since the page stops retrying once it sees its message there.
With a sleep of 2 s after the first send, the old form was still waiting for more retries at 40 s, and the new one passes. With a fresh key planted on each retry, both forms fail on the duplicate. Each was run once.
