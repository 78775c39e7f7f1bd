# Do early confirmation, the status and the keepers' fixes keep their promises?

A model that wrote none of those changes tested them, on real processes unless it says otherwise. The machine was busy, and the runs had three shared cores. "Old" is aa13b6f9.

## The promises, and what was tried

| Promise | Tried | Result |
| --- | --- | --- |
| A message that was confirmed early stays confirmed, is listed by `Pending`, and reaches everybody once and in order | `cases/promises/confirmed_before_the_log.py`: kills between further sends, a retry, an answer to it, an outbox limit of 5, a full disk, a restore, leaving, discarding, a wiped fleet, a dead fleet, a redaction and a ban. Also with old keepers and an old reader. | Held. Two runs did not reach their setting at first, because the author's log had the messages already. |
| `OutboxLost` counts unconfirmed messages | The same case, with the outbox deleted | **Broken**, and [fixed](bugs/confirmed-messages-count-as-lost.md) |
| `Online`, `CatchingUp`, `Behind` and `Neighbours` are true with only keepers | `cases/promises/status_with_keepers.py`: asleep, paused, cut off, and as keepers die. Also in a tunnel, and with old keepers. | Held. An idle node took 5.5 to 43 s to notice that its last keeper had died. |
| The page's marks, names and notices are true | Chromium: a ban of the fleet, a second attach, Members, dead keepers and a narrow screen | Held. The dialogs for demotion and removal were not tried. |
| A member that has not heard of the fleet is told | The others only woke to sync. It was offline at the attach, or was rolled back after registering, or two keepers were dead. | It had the news after 5, 4 and 10 s, as with old nodes |
| A refilled keeper's cut hides nothing that has not expired | Simulated: 200 offline messages under the expired head, before and after all three keepers were refilled | Held |
| A replaced keeper hands on an owned channel | With one old keeper, and with only old heirs | It does with one. With only old heirs it keeps its copy. |
| No push goes to a leaver, and none is repeated | The cases for returning fleets and rolling restarts, with old keepers, old phones, and an upgrade of either | Held |
| The window of posts costs healthy devices nothing | `cases/pushes/late_answers_delay_no_push.py` | **Broken**, and [partly fixed](pushing-to-a-slow-gateway.md#a-second-look-late-answers-that-are-no-queue) |

The 156 existing cases whose names speak of pushes, keepers, fleets, subscriptions, tunnels or being offline all passed, before the two fixes. So did the upgrade of an old fleet under load, with wipes.

Three of the tester's own expectations were wrong, and were taken out. A confirmation that comes on a full disk need not outlast a kill (`docs/promises.md`). A banned leaver keeps its copy (`docs/abuse.md`).
And no document forbids `CatchingUp` for a second after a pause, while `Online` is already false.

## Recorded runs

| Seed | Run | Result |
| --- | --- | --- |
| 580101 | `pushes_run.py keepers=3,owned,flaky,churn,pauses,gateway,wipe,replace,kgap=25,channels=12,secs=90` | **Failed**: the fleet was never whole, and the phones never at rest. The checker found nothing else. |
| 580102 | `apps_run.py keepers=3,old=…,owned,wakes,leave,backup,wipe,replace,offices,secs=90` | **Did not end**, so its record was not checked |
| 580103 | `apps_run.py keepers=4,wakes,full,blackout,wipe,expire=300000,rollback,splits,secs=90` | Passed, with 1,010 sends and 123 faults |
| 580104 | `pushes_run.py keepers=3,old=…,churn,twins,blackout,channels=12,secs=90` | Passed, with 881 pushes and 20 faults. It drew no upgrade, so it may have tested only the old release. |
| 580105 | `apps_run.py keepers=3,old=…,owned,wakes,leave,backup,offices,secs=60` | Passed, with 552 sends and 47 faults |
| 580106 | `pushes_run.py keepers=3,owned,flaky,churn,pauses,gateway,replace,kgap=25,channels=10,secs=60` | Passed, with 760 pushes and 10 faults |

In the first two, keepers ended up stuck. By their logs, a folder was wiped just as both siblings had restarted or lost touch. `docs/keepers.md` says that this takes `accept-loss`, which the rig never calls.
Neither the rig nor the seeds were changed. The last two runs were added without wipes, so that their other faults were checked. They do not stand in for the first two.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestAnAuthorInALargeChannelIsToldBeforeItHasCaughtUp` | Its assertions are stricter. It lost its message written asleep, with a catch-up that nothing slows. `TestAMessageThatWasWrittenAsleepIsKeptBeforeTheCatchUpEnds` puts that back. |
| `webpush/ntfy_test.go`, now `query_test.go` | Stricter for ntfy. Another gateway no longer gets its whole query, which is the decided change. |
| `format5_upgrade_mutes_endpoint_with_query.py`, and the two cases and `way_test.go` that now allow private addresses | They take the changelog's upgrade steps, and assert the same. So they no longer show that an upgrade works with unchanged flags, and it does not. |
| `tunnel/server_test.go` | Stricter: an expected failure became an assertion. The removed test was of deleted code. |
| The test and the case of a lost folder's pushes | As strict, for the decided behaviour, and they check both calls |
| The expired history, the pass's prefix and the page's reading mark | Stricter |

## Not tried

`mobile`'s `Pending` has a test only with unconfirmed messages. Power loss came only in the recorded runs, whose channels are too small to confirm early on a visit.
The guards of push parameters and private addresses were read, and their tests and cases run, but no new input was tried. `fleet_operations/sync_works_after_accept_loss.py` is still open.
