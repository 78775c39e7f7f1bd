# A check of the fixes to moderation, rejoins and repeats

A model that had written none of those fixes tried to break them, and read the tests that they changed. All runs are real. Unless stated,
they had three cores of a busy server.

## The promises, and what was seen

| Promise | Check | Result |
| --- | --- | --- |
| A retry is a `Repeat` at any distance, whatever happens to the index | `retry_in_a_long_log`: 140,000 keyed posts in folders of aa13b6f9. The tables were then damaged, cut short, deleted with kills after the start, left with a full disk, and lost in a backup. | Held in all six reads of the whole log |
| A node stays within its disk budget, and trims no more than that needs | A budget for a log of 570,000 posts | [Broken, and fixed](bugs/dead-index-takes-the-budget.md) |
| A demoted moderator is never told success, and the owner needs no network | `moderation/demoted_moderators_calls_fail`: asleep, cut off and killed, with 10% loss on the way back | Held, but for a repeated `Redact`, which could rest on [an old answer](bugs/offline-invite-is-lost.md). Fixed. |
| A program that follows aa13b6f9's manual keeps working, or has an upgrade step | `moderation/invite_made_offline_is_returned` | [Broken, and fixed](bugs/offline-invite-is-lost.md) |
| A retry adds no record | `TestRetriesOfAnOfflineModeratorLeaveNoRecordsBehind` | Held for `Redact`. Fixed for `Invite`. |
| The parts of a long mute apply together | A mute that keeps 60,000 posts. The muted node was on 4 Mbit/s, and was killed seven times, after 0.7 to 4 s. | No kept post was ever void. The mute arrived only in the eighth and long run, which is [an open bug](bugs/long-mute-outlasts-every-wake.md). Pending parts do not outlast a process, so one run must now fetch them all. Keepers of aa13b6f9 gave the same result. |
| The promises of the recorded checkers | `apps_run.py` in owned channels, with seeds 7701 (keepers, snapshots, full disks, an upgrade from aa13b6f9), 7702 (backups, splits) and 7703 (`mobile`); `channels_run.py` with seed 7705 (demotions). Together they had 386 faults. | None was broken. Their logs are too short to have an index of posts. |
| Those of the existing cases | 157 on moderation, rejoins, retries and upgrades, nine at a time | 155 passed. Two did not reach their setting, as below. |

`rejoining/waits_for_holder_of_former_head` took a retry's ID as the sign that a recovery had ended, which a known retry no longer shows. It now probes with the new message, and also checks the retry's ID.
In `fleet_operations/accept_loss_keeps_sound_records` the operator's command came while the keeper was still mending, after the case's fixed 5 s. It passed in one further run, on less busy cores.

## What the index of posts costs

`BenchmarkWaitBesideALongLog` sends 1,500 keyed messages a second to a member that has 400,000, while its whole index is written again.
It ran on a quiet machine of 32 cores, before and after the index was added, in turn, three times each. The figures are the wait from send to app in ms.

| | p50 | p99 | p99.9 | Longest |
| --- | --- | --- | --- | --- |
| Without the index | 8.2-8.5 | 22-28 | 104-111 | 116-127 |
| With it | 8.0-8.2 | 20-28 | 102-121 | 117-136 |

A script timed each commit while a store grew to 3 million keyed messages, 200 to a commit, in three runs on the busy cores:

| A commit that also | Count | p50, ms | p99, ms | Longest, ms |
| --- | --- | --- | --- | --- |
| Does nothing else | 14,120 | 0.3-0.4 | 7-9 | 17-63 |
| Takes a step of a merge | 631 | 3.3-3.8 | 33-36 | 40-61 |
| Deletes files | 19 | 5-7 | 14-20 | 14-20 |
| Seals a segment, as aa13b6f9 does too | 230 | 9-11 | 150-213 | 175-227 |

So a merge does sit in the commit that a send waits for, which housekeeping should never do. Its steps are short, and sealing is four times worse. Sealing probably makes the tail in the first table, though we did not trace that.
Neither was changed. To move them out of the commit, start with sealing.

- **A cold cache.** In that store, with two tables, reading a bundle of 24 took 0.10-0.12 ms. With the tables dropped from the page cache it took 1.7-1.8 ms, under the node's mutex. Those are medians.
- **No tables,** as after damage. That read took 15-17 ms, and the tables were back after 391 commits and 2.1-2.4 s.
- **Many channels.** By the sizes of the structures, a channel pays 56 bytes, and 1 KB more while it has a read cache. It has no table until 65,536 posts or 32 segments. We did not run thousands.
- **Keepers.** They read `Repeat` only to decide on a push. So a keeper with no gateway builds tables that it never needs, at 10 bytes a post of its quota. Not changed.

## The changed tests

| Test | Verdict |
| --- | --- |
| `TestRecordsOutliveDamageAndBackups` | As strict. It no longer drops a bystander's post, which is now refused. |
| `TestInvitesGiveRolesWithNoModeratorOnline` | It had come to expect an error, and to use an invite that only Go callers got. It now has its first form, with `InviteOffline`. |
| `TestASyncWaitsUntilANeighbourHasTheRecords`, `api/inbox_applies_redaction_after_rejoin`, `redaction/erases_pending_file` | As strict. They accept the one new error, and check the rest as before. |
| `demoted_test.go`, `moderation/leaving_moderators_ban_arrives`, `moderation/moderator_cannot_lift_owners_ban` | Stricter. The first had no keepers, which the new case and test now cover. |
| The seven stories of `openlimits_test.go` | Each has [a pair of histories that look alike, or two promises that conflict](limits-that-were-bugs.md), and asserts the stated limit and what the user can still do. |
| `moderation/mute_after_keeper_outage_has_one_verdict` | The weakest argument. Keepers do know that they were down, so a mute could fail with `ErrPartial` for a time after that. But holders may sleep for longer than any such time, so that would narrow the limit and not remove it. |
| `TestWeakUplinksRelayLessAndDelayNobody` | Stricter than its first form: the same load and bounds, on that seed and four more. Its fix still misses on 2 seeds of 100, by its author's count. |
| `subscriptions/unsubscribe_all_ends_endpoint_of_earlier_install`, `TestOnlyUnsubscribeAllEndsTheSubscriptionOfALostFolder` | Stricter. They check both what ends the pushes and what must not. |

## Not checked

Real processes with over a million posts, a kill or a power loss aimed at the middle of a merge (the store's tests do that with a disk in memory), and thousands of channels.
