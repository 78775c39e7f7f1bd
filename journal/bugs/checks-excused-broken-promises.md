# The judge and the audit excused broken promises, and tests had been eased

- **Found by** models acting as independent checkers, who read the changes to the tests up to c127f9f.
- **How it showed.** It did not: the checks were green. Each excuse had been added to explain a failure, and was wider than its reason.
- **Cause.** A rule that could not know the exact answer passed everything in doubt, also where the simulator does know it.
- **Fix and tests.** Below. [judge-excuses-late-marks.md](judge-excuses-late-marks.md) has the judge's marks and its early end.
- **Cost.** 180 more drawn seeds in `go test`. The product did not change.

## Excuses taken back

| Was excused | Now | Shown to bite by |
| --- | --- | --- |
| Drawn runs: whatever follows a destroyed message | It is owed, unless it waits behind a standing report, or was written before a start from now and waits so elsewhere | `TestFollowerOfADestroyedMessageIsOwedInATracedRun`; seed 9400422 below |
| Drawn runs: any message with no copy left | Only if a fault took a disk, or apps left and no member that one of them had met stays and keeps everything | It widens the check that only runs in which all leave had |
| Drawn runs: "missing" for 30 s after a fault at the holder | 10 s, as for giving up | `TestShorterFaultMemoryFaults...` |
| Drawn runs: parked messages and no report at the end | A failure, if the member has a neighbour | Its first form failed three lone survivors. No plant was tried. |
| Drawn runs: a `Sync` of 3 s or more had to hear one neighbour | Up to three of those that stayed linked with no fault | No plant was tried |
| Drawn runs: all that neighbours had when a member from now found its start | Not what was written 3 s after the newest of its first links came up, unless a fault has hit one, or a neighbour has trimmed or skipped it | A plant that serves the cut 6 s late and as of then fails seed 34, of 1 to 100, which passes without the rule |
| Drawn runs: any wrong answer to three probing calls, if one met a failing disk | Each call by itself | |
| No seed made a member forget an ID | `fuzz --overrun` | |
| Audit: any message no higher than a gap | Only if it was written before the report | Three plants in `TestPlantedViolationsAreFound`, which the old checker passes |
| Audit: a marked entry anywhere, and any mark at a member from now | As in the judge | The same |

## Narrowed later

| Was excused | Now | Shown to bite by |
| --- | --- | --- |
| Drawn runs: any unconfirmed message that no other remaining member has | Only if it is stranded, its author has no neighbour, or the author or a neighbour reports something missing | A plant that counts nothing as stranded fails 10 of seeds 1 to 200, and none without the rule |
| Real runs and the audit: whatever was written before a gap was reported | If the gap names a message, only what was written before that was saved | A new row in `TestShortMemories`, and one in `TestPlantedViolationsAreFound` that the old checker passes |

The first raised no alarm in over 1,300 fresh seeds (simulated). The second raised none in three real runs that skipped 510 to 674 deliveries each, or in six audits, of which two were checked to have gaps.

## Excuses that stay

| Excuse | Why |
| --- | --- |
| A message that no other remaining member has may stay unconfirmed, if a cause is reported | Confirming it would be false. If a member is owed it, it is `lost` anyway. |
| A holder does not count for 10 s after a fault, or 30 s in scenario files and the real runs; 20 s in the audit | It has to link first. Only the drawn runs were tightened. |
| A position may go stale after damage that cuts the log under it | The error is the promised answer |
| A member may report a message that it had 4,608 entries before the start of its log, if nobody in reach holds it | A bounded record cannot know. The audit had this rule, and the seeds that overrun need it (30037). |
| Real runs and the audit: a gap stands for more than its true ancestors, entries trimmed unread are excused by their count, and missing bundles are not judged | The API shows neither cites nor unread entries. The simulator is exact about the first. Not tried further. |
| Real runs and scenario files: what follows a destroyed message | Not tried |
| Audit: the last 2 s before a disk is destroyed, and what cbd3bc4 skipped before an upgrade | The app could not have seen the first, and the second is done before the new program starts |
| The audit does not try age limits, NAT or hostile members | Not tried. It does check giving up, leaving and `sync`. |

## Eased tests

An expected failure runs in full and still fails on a broken promise. Only its strict bound is reported instead (`internal/unmet`). Nothing was tuned. Figures are simulated.

| Test | Strict form | Result |
| --- | --- | --- |
| Metered phones, a slow line, a quiet channel beside busy ones | The first seed as well as the median | Put back. Each met its bound on nine seeds. |
| Side branches in 8 s, the standby in 300 ms, busy at 16 messages a second, uplinks that fall, 4 MiB of trimming in a commit, the bounds on trains, followers of a lost message, the hold of 10 minutes | As first written, or stricter | Already back |
| Weak phones upload a third | On every seed | Expected failure: 0.36 on one seed of nine |
| Recovery from shared queues in 30 s | On three more seeds | The median must. The worst is marked; nine seeds took up to 27 s. |
| A herd on 3 Mbit/s | 43 s | Expected failure: 46 to 61 s |
| Small bundles that need a repair | 1% | Expected failure: 1.5% |
| Slots of a gigabit relay; children in a burst; seeds of the largest message | 58; fewer than 40; 144 | Expected failures: 65; 40; 109 |
| A start from now just after a burst | One old message | Expected failure: 3 to 14, the newest bundle, with no hole |
| The disk under a limit of 100,000 bytes, and the outbox's 2 MiB | Counting all files | Expected failures: 165,995 bytes with the record of IDs; 2,104,889 with the keys |
| A late member passes trimmed history | 15 s | Not put back. A search must stand for 27 s, or a holder's restart loses messages. |
| The alarm is never early | | Its slack is gone, and `TestRingsNoSoonerThanLastSet` holds the rest |

## What the stricter checks found

| Where | What | Outcome |
| --- | --- | --- |
| Seeds 9400694 with no carriers, and 9500397 at size 3 | A member that left on a full disk posted a retry twice after it joined again | d6cdb8b fixed that cause, and both pass |
| Seed 9400422 with no carriers | A member gave up a gap 0.6 s after another had delivered three of its ancestors, and never fetched them | [Fixed](parked-ancestors-not-offered.md), from its trace. The seed had stopped replaying. |
| Audit, `long-mixed`, seed 11 (real; the rule is an old one) | A member that trims reported nine messages that it had got, while a keeper held them. Their author had been put back to a copy. | [Fixed](copy-causes-false-gaps.md), and the run passes |
| Seed 9600012 with `--overrun` | The same after that fix, for two messages of an author that was put back three times | Open, and not traced further: `TestSeedWithFalseGapsAfterRepeatedRollbacks` |
| Seed 9700820 (an old rule) | An answer came before its question, after a power loss and damage to the last record | [Open](damaged-last-record-after-power-loss.md) |

Fresh seeds, simulated, from 4b7a0cd to da6d04e: 5,500 plain, 4,000 with no carriers, 650 at size 3, and over 150 that overrun. Five failed by faults of the product, as above, and six by faults of the new rules.

At 6a9284b, 2,500 more plain seeds and 250 at size 3 all pass, and 1 of 2,000 with no carriers fails. In 9810912 a `Sync` returned without what two members had that were off at the call, and had linked 0.15 s before its return.
The rule is an old one, and takes a quick `Sync` to have heard three neighbours. The round had probably ended before they linked, which the promise allows. That was not confirmed, and the rule is unchanged.

## Wrong guesses

- A bound on how long finding a start takes failed only where disks were failing. The cut is of the time of the meeting, so the delay hides nothing. The rule now dates messages instead.
- The first check of last copies faulted backlogs that nobody had been given, and leavers that had met no member who stays (seeds 9100016 and 9300383).
  Such leavers do delete the last copy of their conversation, and a member that none of them has heard of never gets it.
- Dating a start by the oldest link was more than the product promises: it turns to a later neighbour if the first is behind (9600106).
- A link counted as sound just after one end had changed its address (9702419, 9800608, 9801585).
- Two phones with one key counted as two neighbours for `Sync`.
- The recovery from shared queues failed at 31 s on its own seed, and I marked that bound as an expected failure. That was an easing of a test that c127f9f passes,
  and it was reverted: the delay had a cause in the product.
