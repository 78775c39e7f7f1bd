# A check of format 5 on real nodes

A model did this check, and wrote none of the product's code. All figures are from real `skein node` processes on one crowded machine,
so the waits are rough.

**Result.** In 45 recorded runs no message was lost, logged twice, swallowed or reordered outside the stated limits. One wrong answer and three stalls were found and fixed.
`Sync` is honest, but still fails too often among phones that come and go. A plain copy from before the upgrade can still leave a dead name, for which recoveries wait.

## Method

`cases/recorded/apps_run.py` runs 1 or 2 public servers, an introducer, and 3 to 90 phones behind NAT, a quarter of it symmetric. The round trip is 90 ms, and 10-20% of packets are lost.
Each node has an app that follows the stream from its stored position, and retries under its key. Authors' rates fall as 1/rank, and 30% of texts are replies.
Keys are counters and a tenth of the texts are "ok", so that a node has every chance to take one send for another.

Nodes are killed, stopped, frozen, cut off, paused, put to sleep and moved. In runs of under 30 phones each has an ext4 volume, which loses power, fills up and has snapshots.
Folders are put back from backups, snapshots and plain copies, and the app then sends again all that it had sent since. Phones leave, discard, join again, and become second devices.

`apps_check.py` judges the record. With `plant` it caught 8 of 8 planted faults, on the first record and on one of the last: a loss, a reply before its question, a swap,
a duplicate, a text under a second ID, a repeat with no first try, a swallowed send and a short sync.

## The runs

From a278636 to e12cecb: 45 runs, with 155,088 saved sends, 1,456,494 reads of which 3,116 were repeats, 7,532 syncs and 5,563 faults. Four ran a build that also printed its rolls. These are the last seven, at e12cecb:

| Seed | Beside the usual faults | Nodes | Sends | Reads | Syncs (failed) | Faults | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 51 | Backups, snapshots, copies and devices, often while cut off | 11 | 2,520 | 30,606 | 127 (0) | 83 | None |
| 52 | Leaving, discarding, from now, retention, backups, giving up after 20 s | 10 | 5,573 | 72,586 | 143 (0) | 88 | None |
| 53 | Brief wakes, backups, full disks at servers | 12 | 650 | 8,935 | 152 (0) | 129 | None |
| 54 | Upgrade from a80de10, backups, copies, leaving | 8 | 2,171 | 19,566 | 115 (2) | 69 | None, but see the stall below |
| 55 | Upgrade from cbd3bc4, backups, leaving | 8 | 1,885 | 18,463 | 69 (0) | 79 | None |
| 56 | Upgrade from ee477e0, backups, retention | 7 | 1,987 | 14,823 | 102 (3) | 58 | None |
| 57 | Upgrade from c127f9f, backups, devices | 10 | 2,337 | 28,209 | 117 (0) | 71 | None |

## The promises

| Promise | Verdict |
| --- | --- |
| A saved message reaches every member, once, unchanged, at a position that lasts | Held. 88 times an unconfirmed ID went with its folder in a restore or discard, and the retry posted its text. |
| All tries are one post, and each app gets the text once | Held for all that format 5 sent. Two plain copies of older folders doubled 32 texts: one was the first find below, and one the stated limit of format 1. |
| `post`, `repeat` and `already_sent` are right, and no send is swallowed, also after `new-device` | Held. Copies from before an upgrade refused 36 sends with `key_reused`, as [upgrading.md](../docs/upgrading.md) allows. Two of those were new sends. |
| Causal order | Held. No reply ever preceded its question. Other messages overtook forgotten ones only after a snapshot, a plain copy or `GiveUp`. |
| A `Sync` that succeeds has what the neighbours had | Held. Once it lacked a message that a server had had for 0.1 s, and that server was not linked throughout. |
| `synced` and `missing` are honest | Held: no member was synced while 20 s behind a sound server, or missed what one held |
| `Sync` succeeds in ordinary use | **Not always.** See below. |
| An answer to a forgotten ID is refused, and others are taken | Held. A member with a limit also refuses very old ones from its start until its first sync, which mostly took under a second. |
| Giving up after a time | Held. With 5 s set, a server went on after 43 s, and the message came later, marked late. A phone needed 6 to 13 wakes of 5 to 8 s. With wakes of 3 s, under the stated 4, it was still blocked after 44. |
| Folders, backups, invites, keys, outboxes and positions of all four releases open whole | Held |
| A client of a80de10 keeps working | Held. Its `inbox.py` stored 195 texts once and in order through an upgrade and a restore, and its Go examples pass. `mobile`'s `OnEphemeral` has changed, as the changelog says. |

## Finds

| Case | What happened | State at e12cecb |
| --- | --- | --- |
| `upgrade/format4_copy_posts_twice` | A plain copy from a80de10 took retries at once, and posted them twice. a80de10 waited. | Fixed |
| `sync/server_vouches_again_after_fault` | Each killed phone made the server doubt itself, so every sync took 10 s | Fixed |
| `upgrade/format1_moved_folder_ends_recovery` | A phone of format 1 that had moved left a dead name, for which every recovery waited | Fixed |
| `upgrade/format1_copy_ends_recovery` | So did a plain copy of format 1 | Fixed |
| `sync/lost_packet_fails_only_affected_member` | One lost packet before a phone is suspended fails `Sync` at all who were awake, until it returns | Open: see [half-sent-messages.md](half-sent-messages.md) |
| `upgrade/format4_copy_after_rejoin_leaves_ghost` | A plain copy from a80de10 leaves a dead name if its folder has joined again since. a80de10 does too. | Fixed: such a membership takes a device, made from its scope, with its next ID, so its copies know that name for their own. |

**Syncs among many phones.** With 90 phones that wake briefly and write, beside a server that never failed, 34 of 696 and 43 of 636 syncs failed after 30 s (f5a3de2, 6d3d020).
About one in ten more took over 15 s. With 60 phones that do not write, 1 of 439 failed, against 0 of 444 at a80de10. So the likely cause is a phone that names a message and vanishes with it, which the manual allows.

**A dead name after an old plain copy.** In seed 54 three recoveries waited until `GiveUp` for a member that did not exist. Scripted runs show the same when a plain copy from a80de10
is put back at a new address, after its upgraded folder has been restored or has joined again: 4 of 7 sequences stalled, against 5 of 7 on a80de10 alone.
The one sequence that was tried with a copy of format 5 passes. Nothing is lost, but later recoveries in the channel need `GiveUp`.

## What went wrong in the check

- The checker twice called a stated limit a breach: an old answer before the first sync, and a refusal by an old copy. It now counts those apart, only under the manual's conditions, and all records were judged again.
- The first guess at the dead name, a restore between two joins, passed 52 scripted sequences. Printing the rolls showed a move before the upgrade.
- Two runs of 90 phones ended without a record, since nodes were gone. In the one on a80de10 a SIGHUP from outside had ended them. The other, on 6d3d020, kept no logs.
  The same seed then passed, and about 5,000 quick stops, sleeps and freezes ended no node. So a hang-up is likely there too, but not shown. Each node now has a session of its own.
- `recorded_run.py` still judges retries by ID, so its modes with restores were not used. Three of its runs with 4 to 12 channels found one thing: a confirmation by one member 6 s after the send.
  The author had by then dialled the other in vain for 10 s, which the promise allows.

## Not checked

Over 91 nodes, over 120 messages a second, several channels together with restores, IPv6, damaged files, `Status.Overtaken`, the chat and the page.
A member that has reported any gap is excused for all that it lacks, so the check of losses is weak for it. That excuse was used for two members, in one run.
