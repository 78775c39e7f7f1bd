# Does a keeper that opens its channels on demand keep its promises?

A model that wrote neither [that change](keeper-restart.md) nor the buffered appends tested both, on real processes. The runs shared six cores of a very busy machine, and their ext4 disks were files in memory. So they say nothing of speed.
No record had a false `Sync`, a lost message or a leak. One promise was **broken**, and is fixed: [a restart let a full account store more](bugs/restart-lets-a-full-account-store.md).

## How

`cases/recorded/keepers_run.py` runs unchanged keepers with 1,024 channels. 32 phones look and deposit, and all answers that carry a view are recorded. An author tries a message only once at a time, so a retry seldom hides a loss.
A power loss is ext4's shutdown with no flush. A few hundred messages a second were kept, and in one run about 2,500.

The older cases have too few channels to be opened on demand. So they ran on a *forced* build, which does that for any folder and always copies its journal. It takes 0.7 s for each channel, or 0.1 s for one that is asked for.

| Promise | Tried | Result |
| --- | --- | --- |
| Two answers under one view show all that was kept | One keeper is killed or loses power. All three lose power at once. Each of those is repeated up to 0.6 s after a start. | Held |
| No receipt precedes the disk, and nothing unsynced is served | In the same runs, no keeper may ever show less than it has shown or given a receipt for | Held |
| An old or damaged disk catches up before it counts | Messages are kept on two keepers. One is rolled back, or loses half of 64 logs, while the other is dead. | Held |
| So does an empty one | A folder is deleted under load | Held |
| A full disk gives no receipt, and recovers | Two disks fill for 5 s. All then lose power, and start on those disks. | Held |
| Folders of aa13b6f9 open whole, beside old siblings | Each keeper is upgraded by a kill or a power loss | Held |
| A ban or a redaction outlasts a restart | `moderation/returning_keeper_serves_no_banned_member.py` and `redaction/reaches_refilled_keepers.py`, with 1,000 channels. Forced: the banned member reaches only the keeper that is still opening. | Held |
| Pushes are neither lost nor repeated | Forced: the cases on pushes across a restart, and seed 620102 | Held |
| A full account takes no more | By reading, and then on simulated keepers | **Broken**, and fixed |

## Recorded runs

| Run | Result |
| --- | --- |
| `keepers_run.py kill,all_power,all_twice,twice,rollback,damage,…`, first version | **Stuck** after the damage, and not checked: see below |
| `keepers_run.py kill,all_power,all_twice,twice,rollback,damage,wipe,full` | Passed, with 29,430 kept messages and 29,541 pairs of looks |
| `keepers_run.py kill,twice,power,all_twice,full`, from aa13b6f9 | Passed, with 15,999 and 15,987 |
| `keepers_run.py power,all_power,all_twice,twice,rollback,damage,wipe,full`, after the fix | Passed, with 35,477 and 35,489 |
| The same without `damage`, from 256 phones that rest for 1 ms | Passed, with 174,825 and 175,995 |
| Forced, 620101: `channels_run.py keepers=3,allkept,owned,moderate,pockets,power,quota,kgap=10,secs=80,phones=8,channels=8,rate=30` | Passed, with 2,282 sends and 149 faults |
| Forced, 620102: `pushes_run.py keepers=3,owned,churn,secs=70` | Passed, with 1,006 pushes, but only 3 faults |
| Forced, 620103: as 620101, with `keepers=3,allkept,pockets,full,rollback,joins,kgap=12` | Passed, with 2,452 sends and 244 faults |
| Forced: the 67 cases that start a keeper again | 63 passed. The other four are below. |

**The stuck run.** Its damage comes while both other keepers have restarted or been cut off. `docs/keepers.md` says of a lost folder that the fleet then waits for `accept-loss`, and a log that has lost its end counts as one.
A build that opens all channels first got stuck in the same sequence, in 18 shards against 21. With the damage alone, that build did not get stuck, and the new one did in 1 shard. The journal mends most such damage in a young fleet.
The script now runs `accept-loss` there, and still demands every kept message.

**The four cases.** Two have 1,000 channels, which the forced build cannot open in time. They are the two on bans and redactions above, and ran on the unchanged build instead. `fleet_operations/sync_works_after_accept_loss.py` is a known open bug.
`fleet_operations/stalled_keeper_fails_health_check.py` failed in 4 of 15 runs, also with opening on demand switched off. The one failure that was traced had no read of a log at the stalled keeper, so its newcomer had read elsewhere. That case no longer always reaches its setting.

**Can the record fail?** A build that counts before it has copied from its siblings gave 1 false `Sync` in 12,600, so a rarer fault could slip through. One that skips its logs' syncs and the copy of its journal never became whole after a power loss.

## A changed test

`TestRequestsThatWouldWaitLongArePostponedByClass` had been changed to wait a second for a deposit's refusal. That aged the queue, so a keeper that began to postpone deposits a second late passed it. The test now takes that second off its next wait, and fails such a keeper.

## Not tried

A load near capacity, a real disk's own cache, a sync that fails with an I/O error, and more than three keepers on the unchanged build.
