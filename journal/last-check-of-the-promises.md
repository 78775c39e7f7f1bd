# Does this release keep its promises on real processes?

A model that wrote none of the code listed the promises, recorded what clients sent and got while nodes failed under load, and checked each record.
**It found no lost message and no wrong answer.** It found one hang, which is fixed. One run failed because its fleet got stuck, as the manual says it may.

All runs are of real processes on ten cores of a shared machine, whose load was 25 to 115 on 32 cores. So the times say little. There were four builds:

| Build | Commit | What it adds |
| --- | --- | --- |
| A | 11c24e80 | |
| B | 22f48d66 | Renamed packages |
| C | 9a66396b | Tickets are bound to their key, all watchers of a keeper that is cut off are told at once, and a skip lists its markers in order |
| D | 8e04eedb | Renamed identifiers, and a faster step in a long walk |

## The promises

They come from the brief, [the promises](../docs/promises.md), and the pages on keepers, mirrors, previews, moderation and upgrading.

| Promise | Checked by |
| --- | --- |
| A message is saved once `Send` returns, and is resent across restarts and power losses | `main_job`, `apps_run`, `channels_run`, `mixed_faults`, the releases' folders |
| A retry posts once | `main_job`, `apps_run`, the releases' folders |
| Each member gets each message once, unaltered, and a stored position reads on | `main_job`, `apps_run`, `channels_run`, `mixed_faults`; the other cases check the final logs |
| No message comes before what its author had sent, read or previewed, also across partitions | The same, and the cases on previews |
| A `Sync` by keepers brings all that was kept before it | `main_job`, `keepers_run`, and most other runs with keepers |
| A `Sync` by neighbours brings what they had | `mixed_faults`, `apps_run` |
| What is kept survives kills, a power loss of all keepers, and one lost, damaged or rolled-back folder | `keepers_run`, `apps_run` |
| A keeper with an old or empty disk catches up before it answers | `keepers_run`, `fronts_never_vouch_for_a_stale_log` |
| A freeze leaves no stale `Sync`, status, receipt, push or ban | `repeated_freezes_leave_nothing_stale`, `thawed_keeper_pushes_no_redacted_text`, `feed_ends_at_a_ban` |
| A failed or busy mirror, and an overloaded keeper, cost only time | The cases on mirrors, and `callers_in_line_get_right_answers` |
| A message is reported missing only after 27 s with no holder, and the report is withdrawn | `search_without_keepers_is_honest` |
| A member that skips or trims lacks only what a reported gap stands for | `previews_under_faults`, `mixed_faults short` and `bare` |
| Pushes come for new messages | `pushes_run` |
| Old and new nodes stay correct together, and folders of every release open whole | The runs with aa13b6f9 and bd7c819, and `every_release_opens_whole` |
| A full disk loses nothing | `keepers_run full`, `apps_run full`. No run here aimed at a full outbox. |

## The main job

Half of the phones never stay awake for over 5 s, and the longest stay was 4.85 s. Each phone loses 10 to 20%. Phones and keepers are killed. Sending lasts 45 s.

| Build | `main_job.py` | Deliveries | Keepers' Syncs checked | Settled after | Result |
| --- | --- | --- | --- | --- | --- |
| A | 110401, 30 phones, 300 a second | 394,380 | 153 | 8 s | Passed |
| A | 110402, 24 phones, 100 a second, `owned,hasty,nat,trip=80` | 106,944 | 224 | 41 s | Passed |
| B | 110407, 50 phones, 300 a second | 659,950 | 244 | 23 s | Passed |
| C | 110410, 20 phones, 100 a second | 89,420 | 96 | 11 s | Passed |
| D | 110412, 20 phones, 100 a second | 89,420 | 99 | 8 s | Passed |

The second and third runs fell behind on the crowded cores: the awake phones' p99 wait was 16 and 25 s. We did not repeat them on quiet ones.

## Drawn faults, mirrors and upgrades

"Old" is aa13b6f9.

| Build | Run | Result |
| --- | --- | --- |
| A | `keepers_run.py kill,power,wipe,all_power,rollback,twice,lone_damage,full`, upgrading from old | Passed, with 31,816 kept. The wiped keeper was whole in 8.7 s. |
| B | `keepers_run.py all_twice,wipe,damage,kill` | Passed, with 24,577 kept |
| C | `keepers_run.py kill,power,wipe,all_power,rollback`, upgrading from old | Passed, with 15,330 kept |
| A | `apps_run.py 110403 keepers=3,owned,wakes,backup,copy,snapshot,wipe,acts=2,secs=90,rate=40` | Passed, with 83 faults |
| A | `apps_run.py 110404 keepers=3,old=…,wakes,blackout,splits,offices,leave,secs=90,rate=40` | Passed, with 95 faults |
| B | `apps_run.py 110408 keepers=4,wakes,full,blackout,wipe,replace,rollback,splits,secs=90,mobile=…` | **Failed**: [stuck](#a-fleet-got-stuck) |
| B | `apps_run.py 110409 wakes,backup,leave,fromnow,retain,secs=80` | Passed, with 45 faults |
| C | `apps_run.py 110411 keepers=3,old=…,owned,wakes,backup,blackout,splits,secs=80,rate=30` | Passed, with 96 faults |
| A | `channels_run.py 110406 keepers=3,allkept,owned,moderate,pockets,power,joins,kgap=10,secs=80,phones=8,channels=8,rate=30` | Passed, with 141 faults |
| A | `pushes_run.py 110405 keepers=3,owned,churn,pauses,gateway,channels=10,secs=70` | Passed, with 541 pushes and 7 faults |
| A | `mixed_faults.py` 1104, 1105 `short`, 1106 `bare` | Passed |
| A, B (`owned`), C | `feed_old_and_new_roll_under_load` | Passed |
| B | `format5_fleet_rolls_under_load` (from bd7c819), `feed_previews_while_keepers_upgrade`, `keepers_newcomers_outlive_their_fleet` | Passed |
| A; with old nodes A, B and C | `mirror_fails_in_a_read` | Passed |
| A | `mirror_obeys_moderators`, `feed_opens_the_last_releases_folders`, `fronts_never_vouch_for_a_stale_log`, `fronts_tickets_and_addresses`, `thawed_keeper_pushes_no_redacted_text`, `previewed_answer_outlives_faults` | Passed |
| A, C | `previews_under_faults`, `feed_ends_at_a_ban` | Passed |

### A fleet got stuck

All keepers lost power, amid partitions. One was wiped 5 s after they had restarted. The keepers could not rule out a second loss, so they said *stuck* and waited, as [the manual](../docs/keepers.md#when-data-may-be-lost) describes.
The rig has no operator for that. So the fleet was never whole, the last Syncs failed, and six members' newest messages were not kept.
We ran `accept-loss` by hand after the phones had been ended. Four newcomers then got all 159 messages that had been seen kept, and the checker found nothing lost, repeated or out of order.

## New cases

| Case | Builds | Result |
| --- | --- | --- |
| `upgrade/every_release_opens_whole` | A, C | Passed for cbd3bc4, ee477e0, c127f9f, a80de10, bd7c819 and aa13b6f9, the last two with their keepers' and fleets' folders |
| `keepers/stored_tickets_mislead_nobody` | A, C | **Failed** on A, and passed on C |
| `sync/repeated_freezes_leave_nothing_stale` | A, A `owned`, C | Passed, each with about 100 freezes of phones and 9 of keepers. It fails on a build whose phones ignore a freeze. |
| `keepers/waiting_readers_outlive_their_mirrors` | A, B with two old keepers, C | Passed |
| `keepers/callers_in_line_get_right_answers` | A, C | Passed. The keepers turned thousands of calls away. |
| `keepers/old_cites_in_a_long_log_stall_no_reader` | A, C | Passed. It sets up a long walk, but does not show that one took place, and we did not run it on a build without that fix. |
| `short_wakes/search_without_keepers_is_honest` | A, A `early`, C | Passed. Phones that wake briefly reported the message after 72 to 86 s on A. |

**The hang.** A phone whose folder had another node's `tickets` resumed its sessions as that node. The keepers refused its calls, and each renewed ticket kept the wrong key.
So its Syncs by keepers failed, also after a restart, until a restore removed the file. A backup that is unpacked over another node's folder would do that. Since ae27d0c3 the file names its key.

### Drafts that were wrong

Nobody else has checked these changes to the new cases.

| The draft | Why it changed |
| --- | --- |
| It demanded that a member's log be the same after the upgrade. | It failed twice for bd7c819. In the run that we traced, the author had not yet logged its 20 unsent messages, and appended them after the start. The case now allows that alone, and demands that all 20 are logged. |
| It demanded that a phone which is killed after each wake report the missing question, and never sync. | That phone forgets the follow-up, and no neighbour's log has it. So it lacks nothing that a `Sync` promises. The case demands both only of the other phones. |
| It let the keepers run for 5 ms in every 100. | They turned under 50 calls away, which missed the setting in three runs. They now run for 4 ms in 300. |

In three more runs of that last case a keeper had ended. The two that recorded why show a SIGHUP, which Skein never sends. It came only when the shell that had started the run ended meanwhile, and not in runs with a session of their own.
Two further runs ended early on slips in the cases' own set-up. We dropped a case that gave a folder a new key, since a folder refuses that.

## The README's two commands

In a fresh clone of A, the demo kept every promise, and took 40 s with its build. `go test ./...` passed, in 9 minutes on five shared cores. It used 24 minutes of CPU, where the README then said about 7.
Both passed again in a fresh clone of d779969e, which is C with some identifiers renamed. The tests then took 5 minutes 41 s on ten cores, and 25 minutes of CPU.

## What we did not run

- Anything over about 170 nodes, or on more than one machine. So no keeper had thousands of watchers or readers.
- Each run on the builds that its row does not name. So most of them ran before D.
- The rest of `cases/run`, the browser, attachments, mentions, and the race detector.
- The open cases. [The known issues](../docs/known-issues.md) stand, among them one fault of order whose cause is not known.
- A search whose holder is several links away from a phone that wakes briefly, and the new cases' `control` runs.

## All cases, and fresh seeds

The author of some of the changes ran these afterwards, so they are not part of the independent check.

**`cases/run` at 5832ab41: 786 of 801 passed.** The machine's load was about 200 on 32 cores. Of the other 15, two are known issues, and we looked into thirteen.

| Cases | What we found |
| --- | --- |
| `redaction/stale_purge_bans_or_fails` | [A bug](bugs/a-lifted-ban-still-refuses.md), which is fixed |
| `fleet_operations/stalled_keeper_fails_health_check` | The case often held up no read of its keeper. It now waits until it has, and passed 9 times of 9. A second reader checked the change. |
| `upgrade/mentions_beside_old_nodes` | The runner gave it the wrong release. It passes with the right one. |
| `connectivity/node_past_listing_limit_stays_quiet` | It ran out of time twice while creating 8,200 channels. It then passed in 194 s, beside aa13b6f9 in 195. |
| Six that did not reach their setting, and three that failed on a time limit: `leaving/waits_for_refill_of_a_gap`, `promises/feed_keeper_fails_in_a_read` and `promises/followers_are_summoned` | All passed, unchanged, on a quieter machine. We did not run the last release under the same load, so we have not shown that the load was the only cause. |

**Of 2,000 fresh seeds at 77de1540, two failed.** They ran in ten modes. Both failures, 118013074 and 118013080, are of phones that wake briefly behind tunnels, which is a known issue. Neither is traced, and both are now expected failures.
