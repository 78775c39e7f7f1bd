# Are the tests that changed in the work on speed at the limits as strict as before?

Most are. Three changes were weaker with no sound reason, and one bound needed a second limit beside it. All four have been corrected.
Several checks remain weaker for reasons that hold. **Three figures can no longer be compared with those of earlier builds:** `catch_up_s` where a phone is hit twice, waits after a restore, and the keeper's rate of wakes.

I am a model, and wrote none of these changes. I read every change from 98400383 to bd2eeb85 in the tests, cases, checkers and benchmarks that existed before, and then the corrections.
I ran the three lost tests and a few tests of the judge. All other verdicts come from reading, figures for seeds are their authors', and I did not review tests that are wholly new.

## Checkers and figures

| Change | Verdict | Reason |
| --- | --- | --- |
| `catch_up_s` leaves out the time in which a later fault stops the phone or cuts it off. | It was weaker with no sound reason, and is corrected. | It also left out a partition during which the phone caught up from its own side. In a story that I wrote, 20 s were reported as 1 s. Now only a fault that ends before the catch-up does is left out. That still lowers the figure, since a phone can make progress inside a partition, and the targets were not lowered with it. |
| The judge leaves sends that a recovery refuses out of the waits, for up to 60 s. | Weaker, and the reason holds. | The manual says that a restored author refuses sends. They still count in `refused`, and any other refusal is still an endless wait. No target bounds the new figure `refusing_s`. |
| The audit allows the mark `Late` after a message from another member with the same key. | It was weaker with no sound reason, and is corrected. | That is right beside a plain copy of a folder, but it also covered copies that were declared new devices. It now needs a plain copy. Once there is one, the allowance lasts for the rest of the run. |
| The judge, the simulator's stories and the audit allow that mark after a later message of the same author. | Weaker, and the reason holds. | The product now marks what a restored author had forgotten. The checks of order are unchanged, so the entry still fails if its author knew of it. |
| The simulator allows a previewed message after its answer if it is marked `Late`. | Weaker, and the reason holds. | The manual already had that exception, and [sorting the page gave false positions](bugs/sorted-preview-has-false-positions.md). Unlike the judge of logs, this check does not ask whether the keeper had cause for the mark. |
| The judge says which missed pushes came before `Subscribe` had returned. | As strict. | They all still count as broken promises. |
| In the keeper's benchmark, channels have 12 heads, and a waking phone is up to date unless `behind` is given. | Another workload, and the reason holds. | Several heads are harder than one, but a phone that is up to date gets only their digest. A rate should name its `heads` and `behind`. Answers are still checked against receipts. |

## Tests

| Change | Verdict | Reason |
| --- | --- | --- |
| New tests overwrote `internal/store/late_test.go`, which held three others. | It was weaker with no sound reason, and is corrected. | Nobody had listed the loss. The three pass on the new code, and are back. |
| `TestAPositionServesAtAnyKeeperWhateverItsOrder` failed with 1.269 bytes sent for each logged, against a limit of 1.25 on one seed. It now bounds the mean of 30 seeds at 1.235. | About as strict, since a correction. | The old test was wrong: its workload changed with each packet, and another seed gave 1.269 before the change too. The mean went from 1.223 to 1.219. One seed could have reached about 1.7 unseen, so each is now bounded at 1.28. |
| The expected failure about watches at a keeper that is cut off has 100 real clients in place of 2,000 bare calls. | As strict for each phone, and it must now pass. | The bound is still 2.5 watches in 20 s. The fix is in the client, so no test now shows that phones of earlier releases come back each second. |
| `TestASkipBesideAFailedCommitLeavesNoMessageOutsideItsGaps` sends its 70 messages 100 ms apart. | As strict. | A burst now shares one bundle, which left nothing to skip. Its author reports that it still fails without the fix that it guards. |
| `TestASkipDropsWhatIsParkedOfItsBacklog` ticks the node once in its set-up. | As strict. | It had relied on an unrelated timer, and no assertion changed. |
| The tests of hasty walks, of positions that move back, of sorted pages and of favoured sessions are deleted. | No live code has lost a test. | Their code is gone. The first lives on as `TestARepairDoesNotGoThroughALongLogForOneOldRecord`, and the last as `TestAnUpstreamSessionsNewBytesLeaveFirst`. |
| Two seeds, the tests of an overtaken message and of an early mention, and 23 cases are no longer expected to fail. | Stricter. | The seeds keep their flags, and the cases' files are unchanged. The mention's list must now be complete too. |
| There are new expected failures for the mark `Late` after a snapshot, and for the upload of an author with links. | Stricter. | Both are added beside the earlier checks, which remain. |

The other changes are additions, renames, comments, a range of ports, and mocks that follow new interfaces. No existing scenario or target changed.
