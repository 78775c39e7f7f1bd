# Are the tests that changed after cb41514c as strict as before?

**The problem.** A test that changes together with the code can hide a regression. So a model that had written none of these changes read each changed test,
and the product's changes of the same day. One limit had been loosened without need, and is back. The reading also found three faults in the product.

## The tests

| Test | Change | Verdict |
| --- | --- | --- |
| `TestASweepCountsInLaterStays` | Replaced by `TestASearchEndsInTheFirstStayAfterItsWaitThatASweepCrosses` | As strict. The old test demanded a wrong answer: a report that rests on a sweep from before a holder could join. The bound of 18 to 22 stays remains, and a new row demands exactly 41. |
| `TestAFarHolderThatComesDuringTheWaitIsFound` | No longer an expected failure, and the holder also comes in the last stay | Stricter |
| `cases/promises/mentions.py` | Asks up to four times | **Accepts more, with reason.** It asks again only after an exact suffix of the right list that has `more_mentions`, and the manual already said to. The last answer must be exact. |
| The simulator's probe of retries | Allows `ErrDamaged` until a start has cut its torn log | **Accepts more, with reason.** It excuses only that error, only with failing syncs, and only while the log is being mended and lacks the message. A wrong ID still fails. [Storage](../docs/storage.md) allows such failures. |
| The simulator's check of previews | Knows the backlog that keepers begin with | As strict. The check had lacked a true fact. |
| `TestAFollowerStoresMirrorsThatComeOneByOneInOneWrite` | A last wait of 20 s, not 10 | **Looser without need.** It passes with 10 s, which is back. |
| The same | 32 newcomers, not 24 | **Another workload, kept.** The test needs all five spares to become mirrors, and its bound of one write is unchanged. Since followers hear of guides less often, 24 newcomers bring only four mirrors. With that pause switched off they bring five. |
| The lab's count of joins | A join may end after a restart | Right, and its time still counts from the phone's first start. But the count of phones that never joined cannot be compared with that of earlier runs. |
| `TestSkippingKeepsTheLogTheOutboxAndWhatWasPreviewed` | Runs the first workload again, and checks bundles | Stricter than at cb41514c. Its first version's "m50 is absent" contradicts the manual, since a skip keeps bundles whole. |
| `TestACallerReachesAServerThatDropsKnocks` | 10 s again | Stricter |
| The tests of a front's hellos | Count each kind | Stricter |
| `TestABusyKeeperServesFirstThoseThatWaitInSync` | Has its 2 MB again, and the other version stays under a new name | Stricter |
| The outbox's tests of waits | A shared helper, and one new test | As strict |
| `apptest/browser` | A Chromium for each test, 16 tests at a time | As strict. The deadlines and assertions are the same, and a Chromium's start now counts against the deadline. |
| Parallel tests of the simulator and the keeper | Five lists of seeds became subtests | As strict. Apart from `t.Parallel`, the diff has only those subtests and one atomic counter. |
| The driver's three tests, and two fakes | New package, new signatures | As strict |
| `.ci/run` | Two groups of packages | Every step remains, and the groups together are `./...`. The group that starts before the tools are installed runs no program. A background group's failure still fails the run. |
| `cases/run` | Finds cases by `#!` | Stricter. Four cases had been skipped. |

The names of all Go tests were compared too. Only the first in this table has gone. The reader did not run the cases, the browser's tests or `.ci/run` itself.

## The product

| Change | Verdict |
| --- | --- |
| A keeper that is cut off ended at most 200 watches a second | [A wrong `Synced` for up to a minute](siblings-fall-silent.md#blind-watches-came-back-each-second). Reverted. |
| The two markers of a skip apply in one step | [A panic, and still a wrong order](bugs/skip-delivers-between-its-waivers.md), if another marker was queued. Fixed. |
| Tickets on disk | A folder whose key had been deleted kept the old key's tickets, so keepers would have taken the new node for the old one. The file now names its key. |
| A freeze needs 2 s with no input | No fault found. Any real freeze of over 2 s has no input, and a mirror's lease counts from when it asked. |
| A phone keeps its sessions through a second freeze | No fault found. It ignores the looks that began before. `TestAPhoneThatIsFrozenAgainTakesNoOldAnswerForNews` is new, and fails at 5 of 12 timings if the phone does not look again. |
| Retracted gaps, hasty walks, waiting for mirrors, spares, summaries, the dates of subscriptions | No fault found, by reading only |

## Why do the pinned seeds 849 and 9109 sometimes take minutes?

In some draws the simulator's test for rest never holds, so the run lasts all of its 2,400 simulated seconds. The promises hold in both. All figures are simulated, with one draw each.

| Seed | Why it never rests | Real time |
| --- | --- | --- |
| 849, at cb7cbb12 | All phones have the same 1,077 messages by 708 s. One of them has also given up a message that the others never heard of, and the test for rest compares that too. | 54 s. In a draw that rests it took 12 s. |
| 9109, at 11c24e80 | Four messages are missing. Seven apps give them up, and the other four never do. Those four rightly report them, and hold 17 messages back. | 36 s, spread over the ordinary work of 16 nodes |

**The 865 blocked messages of seed 849 are at the keepers, and are no endless backlog.** The channel's quota is full and the scenario never lifts it, so the keepers store nothing more.
With the quota lifted at 400 s, all three had all 1,077 messages by 405 s.

They do cause busy work. While a keeper waits at a gap, it parses all its parked bundles twice every 1.5 s (`Graph.Needed` and `Graph.Unpack`). With 1,107 bundles that takes about 4 ms each time,
and it was a third of the run's CPU time. It is listed among the [known issues](../docs/known-issues.md#overload). A cure must know when neither the log nor the parked bundles have changed, and was not tried.
The test for rest was left alone, since a run that ends sooner checks less.
