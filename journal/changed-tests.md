# Changed tests, and their check

A model that wrote none of the changes read every line that was removed from a test, the simulator, the judge, the audit and the cases since the fixes began.
The question each time: was the old test wrong, and is the new one as strict? The cases from before the fixes differ only in their comments and the wording of their findings.

## The old test was wrong, and the new one is as strict

| Old test | What was wrong | New form |
| --- | --- | --- |
| `TestAMemberThatSaidGoodbyeDoesNotDelayConfirmation` | It demanded a confirmation on one receipt while a sleeper is known | Not before 8 s, by 10 s, and the next message in the old 2 s. Its author is whichever of two members has met the sleeper, which is asserted. |
| Two tests of a leaver's pins in `outbox_test.go` | One demanded that three receipts from members with less history release the log | `heir_test.go` has each of their cases as a story, the called-off departure too |
| `TestAuthorIsHeardAfterEveryCopy...` | It demanded that `GiveUp` destroys whole messages | They must arrive. Readers must now give the lost one up first, as the order requires. |
| `TestDiscardFreesTheKey` | The call is gone | The old frame must still be read so |
| `TestLowerIDsPutAGiveUpOff...` | It demanded giving up above an ID that a neighbour holds | Reported by 100 s, kept for an hour, given up within 10 s of the lower one |
| `TestHolderThatRestartsCausesNoGap` | Its holder never linked, and it demanded silence all the same | The holder links after 45 s. One that never does must be reported, and not given up. |
| The simulator's test for rest | It ended a run while a commit was about to deliver a message | It runs on, to the same limit. The verdicts are unchanged. |
| `TestSendFollowsALastRecordThatWasDamaged` | It was an expected failure | A plain assertion, with the same set-up |
| The judge's marks and its end of a run | They excused too much | Only stricter |
| `TestDraftsOutlastAWipe` | It demanded that an answer goes without a question that might still come | Such an answer must wait. One whose question the node has skipped must go. |
| `TestSendingLeavesUnseenMessagesUnread` | It cleared the count by dismissing a notice | The reader scrolls to the messages. The counts are the same. |
| Frames, `List`, `Strays`, `GiveUp`, `Report`, the format's number | Signatures and formats changed | The same assertions |

## A bound moved, as the cost of a fix

These are not as strict on time. In each the old bound and the fix exclude each other, and the new bound is the designed wait.

| Test | Was | Is | Why |
| --- | --- | --- | --- |
| `TestRecoveryDoesNotWaitForAMemberThatIsBehind...`, `...WhosePhoneHasANewID` | 30 s | 50 s | A backup waits 40 s for holders that joined after it was made |
| `TestAgeLimitSetLater...`, the end of `TestClockSetWhileTheNodeIsStopped` | At once after a reboot | 10 minutes after | A clock that is ahead looks the same in that time |
| The set-up of case `disk_full/is_not_taken_for_damage` | 30 s for a move by backup | 60 s, as its tester has it now | The same wait of 40 s. The case could no longer reach its setting. Its verdict is unchanged. |
| Cases `chat/pipe_on_copied_folder_ends` and `api/inbox_sends_after_restore` | A restored node sends while a known member is off | Only once that member has left | Bounding that wait let a retry post twice, so it lasts until the app gives up. The first form is tested no more. |

## Eased, and put back

| Test | Easing | Outcome |
| --- | --- | --- |
| Four tests of a restored author's wait | The holder was away for 30 s, where it had been 1 to 60 minutes | As they were (7a65e1c) |
| `...WhosePhoneHasANewID` | It allowed 70 s, and had lost its case of a fresh backup | 50 s, with that case |
| `TestLeaveOnAFullDisk...` | Deleting the log made room on the disk. The old form was called wrong, but a leaver did lose its identity on a disk that stays full. | As it was, since d6cdb8b fixed that |
| The simulator's probing calls | One disk error excused all three | Each by itself |
| `TestChannelRecoversFromQueues...` | Its 30 s were made an expected failure, by the author of this page | As it was (ea1bc4c) |

## Changed by the author of this page

A third model, which wrote none of them, read these changes. It ran no plant of its own.

- The audit counted the 10 s before fewer than a quorum confirm from the recorded start of a cut. It faulted a message that was saved 28 ms before that, and confirmed after the full 10 s. It now counts from the cut, or from a message that was waiting then.
  **Sound:** the promise counts from the asking. It is looser for a cut that finds a message which has already waited 10 s.
- The check that leavers keep a last copy now needs a member that stays and that one of them has met. In return it applies to every drawn run that loses no disk.
  **Narrower, and rightly:** leavers cannot wait for a member that they know nothing of. It goes by whom the stayer has met, so it leaves out one that a leaver has only heard of.
- A report of a message that the member has had passes in the simulator if the ID is beyond its record and nobody in reach holds it, as in the audit. Only the new seeds that overrun get that far.
  **Sound:** no bounded record can know, and one that a member in reach holds still fails.
- A member from now is excused from what was written before its start and waits behind a destroyed message.
  **Sound:** it is within the excuse that c127f9f had.
- The new rules on a slow `Sync` and on the date of a start were each corrected after wrong verdicts. [Their entry](bugs/checks-excused-broken-promises.md#wrong-guesses) has the seeds. Both are still stricter than what was there.
  **Sound,** but the rule on a start is now off if a fault has hit any one first link. Its plant still fails a seed.
- The longer set-up of `disk_full/is_not_taken_for_damage` is **sound:** its verdict does not rest on that time.

## Two later changes of a set-up

A model that wrote neither read both, and ran each against a fault.

- `TestUndatedMessageOfARolledBackAuthorIsNeverSkippedInSilence` now marks the copy as an earlier release's before it saves an undated message there (3d2ab5d). The assertions are the same.
  **Sound:** the old set-up, which now fails, had an earlier release write in a folder with this release's mark. The programs of cbd3bc4 and c127f9f refuse to open such a folder (real).
  The test still fails if no undated message is called a possible repeat.
- Case `rejoining/messages_arrive_despite_lost_head` repeats each send under a key for up to 60 s, where its tester demanded that the first try is taken (f38d9fd). The check of delivery is the same.
  **Sound, but not as strict on time:** the refusal during a search is the fix's recorded cost. The new form still fails on the commit before the fix (real). Sends that are refused for good exit 2, which `cases/run` counts as a failure too.

## Changes since 366cc61

A model that wrote none of them read every line that was removed from a test, the judge or a case, also from those that were added since. The audit is unchanged.

### Eased, and put back

An error that names the first message posts nothing twice, but the promise is that a retry returns its ID. The strict forms fail, so they are expected failures, each with a line in the known issues.

| Test | Easing | Outcome |
| --- | --- | --- |
| Cases `retries/key_returns_to_backup_from_before_join` and `upgrade_copy_forgets_first_keys` | They accepted that error, and were taken off the open list | They demand the ID, and are open again. The weaker forms are `backup_before_join_posts_twice` and `upgrade/format1_copy_posts_once`, which pass (real). |
| `TestFolderWithTheMarkOfFormat1...`, two rows of `TestFoldersOfFormat1Share...` | They demanded that error, where 366cc61 gave the ID | They also expect the ID, and fail that. To give it drops another device's send, so the change is right, and has this cost. |
| `TestCopyFromBeforeAJoin...`, `TestKeysOutlastDamage...` | The same, and no more wait while nobody is in reach | The ID is demanded in `firstid_test.go`, and the wait in `TestBackupFromBeforeAJoinThatRetriesAlone` |
| `TestMemberFromNowGetsWhatACopiedFoldersMessageFollows` | Its forked message lost its date when the fix was narrowed, and its last check went | The old story is `TestMemberFromNowAndACopiedFoldersDatedMessage` |
| `TestRestoreReplacesEveryEarlierIDOfItsDevice`, case `restores/ends_after_second_restore` | A second restore from one backup may now wait until `GiveUp` | Their author kept the strict forms as expected failures, with the same limits. To pass them let a retry post twice. |
| `TestOriginOfAMemberOutlastsThoseThatMetIt` | A rejoin took the place of the first restore | It runs both ways. The old way is an expected failure. |
| `TestParkedMessageIsNamedOnlyOnce...`, once `TestMemberThatComesBeforeAReport...` | The report is owed only once a member has delivered the message, and it was allowed 10 minutes | The old demand was the bug, since it failed every `Sync`. The limit is 3 minutes again, and it passes. |
| Case `order/offline_answer_follows_lost_question` | The node is alone for 60 s, where it was until the case timed out | The old form could not pass, and the new one also demands the answer. Its story now keeps the node alone for 20 minutes, which is more than the old form asked. It passes. |

### The old test was wrong, or only its set-up changed

| Test | Change | Verdict |
| --- | --- | --- |
| `TestThreeAnswersEndARoundOnlyIf...` | It demanded that a round ends over two silent neighbours. They now answer that they are behind, and silence has three tests of its own. | **Sound, but not as strict on time.** It allowed 15 s in place of 4, and now 12, the least whole second that passes. 366cc61 does not end the new round in 4 s either. |
| `TestTrimStopsWhereItIsTold` | One row demanded trimming what an unproven bundle cites | **Sound:** still an exact figure |
| `TestUnreadableNoteIsNotTakenForNeverSent` | The open may now fail, in place of assuming a send | **Sound:** the same fault, and "never sent" still fails it |
| `TestMemberThatLosesTheRecordOfItsStart...` | It deletes both copies of `waived` | **Sound:** with one left it would test nothing |
| Case `retries/keys_with_colliding_stamps_stay_apart` | It reads the stamps' mark from the line | **Sound:** the bytes are those of `StampMark` |
| Case `backups/is_consistent_when_channel_reopens` | Another leftover file keeps the channel shut | **Sound:** it still asserts that the channel is set aside |
| Seeds 7102857 and 9600012 | Expected failures became plain tests | **Stricter** |
| The judge's rule on `Sync` | Eight neighbours in place of three | **Stricter** |
| The judge's check of last copies | It looks only at the first channel's members | **Sound:** other phones have no seat there |
| `TestLateReadLeavesTheBufferAlone` | Deleted with the fix that gave up reads | **Sound:** the bug is open again, as case `disk_slow/node_answers_while_read_hangs` |
| The cases in `field`, and those that shift a clock or drive the page | They share their rigs | **Sound:** compared function by function. Limits and verdicts are the same, but that in nine an error now exits 2, not 1, which fails too. |

## Changes since ccc9f58

A model that wrote none of them read every line that was removed from a test, the judge or a case, also from those that were added since.

### Eased, and put back

| Test | Easing | Outcome |
| --- | --- | --- |
| `TestSlowLineGetsItsHistory...` | Its 100 s held the median of 61 seeds, in place of the first seed and the median of three | It has both. The old form takes 110 s since the second sync, and is an expected failure. |
| The judge's rule on a start from now | A clock that jumps forward excuses a later start. That was put in a function which the rule on `Sync` shares, so it excused that too. | It excuses only the start |
| The stories' check of a refused key | It retried any `ErrBusy` for 1 s | Only the one that names that message as on its way to the disk |
| `TestThreeAnswersEndARoundOnlyIf...`, from earlier | 12 s, where it had 4 | The neighbours go on answering, and the round must end in the designed 10 s. The 4 s are an expected failure. |

One easing stays. Case `leaving/handover_takes_few_round_trips` had to pass, and is now on the open list, with the same limit and a line in the known issues.
It fails in some runs, also at ccc9f58, and the cause is [not traced](bugs/leave-pages-take-long.md). So it no longer guards against the 25 s that were fixed. Its story still does.

### Changed rules of the judge

Each was tried against a fault planted in the product, on seeds 1 to 200 (simulated). The new judge failed every seed that the old one did.

| [Rule](bugs/judge-false-alarms.md) | Plant | Seeds that fail, old and new |
| --- | --- | --- |
| An ancestor that is read in a gap's window is still owed | No entry is marked late | 3 and 3 |
| A remnant of a rotten log keeps a message that the running node holds | Receipts are given before the sync | 60 and 61 |
| A log may be cut whenever its channel opens | Any damaged record makes positions stale | 7 and 7 |
| A clock that jumps puts a start off | The cut is served 6 s late, and as of then | 2 and 2 |
| A twin that has yet to join is no acquaintance | A leaver deletes its copy at once | 27 and 27 |
| A holder that slept through an exodus gets 5 s to link, as the simulator's look at the disks already gave it | Some confirmed messages are called missing | 127 and 127, with 643 and 641 reports faulted |

A search of 1 s in place of 27 failed none of those seeds under either judge, so they do not guard that time.

`TestSeedInWhichALateMessageFollowsAGapAtOnce` guards the first rule only at ccc9f58, since its seed no longer replays.

### The old test was wrong, or only its set-up changed

These were read, and no plant was run.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestWaitIsTheSumOfDelaysSyncsAndChecks`, `TestCommitIsOneSync` | Four syncs in place of two, and one for a confirmation | **Sound:** still exact figures, and the recorded cost of a fix |
| The store's model | It reads again after a failed read, as the engine does | **Sound:** only while the store reports that fault |
| Tests of a start that cuts the log | They remove `ID.heads` | **Sound:** the same assertions. The folder with that file has a test of its own. |
| Two tests of a member from now and a copied folder | They demanded that the question comes first, and were expected failures. It may now come marked late. | **Sound:** the promise allows that for history. What comes unmarked is a new expected failure. |
| Tests of `causal` | They count copies, in place of messages | **Sound:** that is the old count under a new name |
| Tests of abridged bundles | Deleted with that fix, and the store's model is as it was | **Sound:** the bug is open again |
| `TestLogThatACopyCannotRead...` | It demanded a backup with zeros for an unreadable log, and now demands the error. An index may be unreadable. | **Sound:** the old demand was a bug |
| `TestWithdrawnMember...` | It demanded that such a member counts as silent, and now that it is named after the others | **Sound:** the same four steps, and a recovery must hear of it |
| Case `devices/moved_folder_takes_key_with_missing_message` | 80 s in place of 100 | **Stricter** |
| Other expected failures, and three seeds | They became plain tests, with the same set-ups | **Stricter** |

### Changed by that model

[Two excuses are narrower](bugs/checks-excused-broken-promises.md#narrowed-later). One is wider, as in the audit: a simulated app that starts and finds a message unknown takes it for confirmed,
if it has read it and retention has removed it. The judge then checks that confirmation like any other. Seed 520030 with `--overrun`, at 7eaf2f6, had called 143 such messages unconfirmed, and passes with this alone.
Another model read that change and found it **sound:** an unconfirmed message reads as saved even once it is trimmed. It ran no plant.
