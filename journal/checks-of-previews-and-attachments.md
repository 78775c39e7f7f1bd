# An independent check of previews and attachments

A model that wrote neither feature listed the promises of [previews](../docs/previews.md) and [attachments](../docs/attachments.md). It then checked the record of HTTP clients on
real processes against them. The machine was busy, so these runs say nothing about speed. The cases are in `cases/promises`.

| Case | Faults | Result |
| --- | --- | --- |
| `previews_under_faults` | 15% loss, 40 messages a second, 1 Mbit/s phones. Keepers and phones are killed in mid-call, and keepers frozen. Answers are retried. | 2,603 messages, 35 answers, 6 skips by call and `skip_behind`: no duplicate, no answer early, nothing lacking above a gap |
| `previewed_answer_outlives_faults` | After the answer: a kill, two kinds of restore, a skip and a kill, the death of all keepers | Each answer came once, after all that was previewed |
| `previewed_answer_outlives_a_trim` | The keepers trim the question before the answer is sent | The same. A trimmed position gives 409. |
| `previews_beside_moderation` | Redactions beside a frozen keeper, a ban, a join from now, bad input, no keepers | One fault, below |
| `previews_through_a_tunnel` | No UDP, and the tunnel's keeper is killed | All calls worked while asleep |
| `attachments_under_faults` | SeaweedFS, the signer and the node are frozen and killed. 16 kinds of damage, three sizes over a limit, an upload of 35 s, a backup. | 51 files came back exactly. One fault, below. |

## Faults found

| Fault | Fix |
| --- | --- |
| [Two clients on one folder spoiled a download](bugs/two-clients-spoil-a-download.md) | Lock files |
| A summary's newest message was an erased one, since its keeper had yet to hear of the redaction. It had its mark and no text. | The member looks back up to 50 messages. |
| A client that writes a whole body before it reads got a broken connection for an oversized upload, and not 413. | The node reads the declared length first. |
| The page's closed preview kept its rows hidden, also those that were redacted later. | Closing removes them. |

Two first drafts of the cases were wrong. One expected 400 for `before=`, which is the zero position. One restored a phone while other members slept for good, and a [recovery](../docs/recovery.md) waits for those.

## What the simulator excuses after a skip

`noteSkip` waives the ancestors of a gap that a skip has made. The judge still demands the app's own messages, each message at most once, and the mark on a late one. It excused more than the manual in three ways:

1. It took the engine's word for any app that was drawn to skip. Now the app must have called `SkipToNow` in that channel, or have `SkipBehind`.
2. It waived previewed messages too, though they must enter the log. Now each is owed at the end of the run, if a neighbour or two keepers have held it for 30 s. It may come late, so its order is still waived.
3. It does not bound the gap from above, so a skip that also dropped the last 50 messages would pass. The cases check those only where they were previewed.

## Not checked

A full disk or a minute's stall during a transfer, TLS, `mobile` beyond its own tests, and previews beside mirrors on real nodes.

## Fresh seeds on the merged code

Of 200 seeds of `fuzz --previews` from 95000000, three failed with "a preview has a message that is not kept": 95000094, 95000108 and 95000135. All three were the check's mistake.
In each, a fault that aims at the top uploaders wiped or rolled back keepers while the page was on its way, and `checkKept` looked at their disks afterwards.
It left out runs in which a keeper might lose a message, but knew only the faults that aim at keepers by name.

`checkKept` now demands that two keepers have ever had the message on disk. It leaves out no run, so it also covers those with wipes, changes of the fleet and brief wakers. All 200 seeds pass.

We planted a fault for each changed check. A preview that asks no second keeper failed 3 of 40 seeds. A skip that forgets what was previewed passed 60 seeds, since few skips reach a previewed message, and lost 7 messages in seed 95000122. That seed is now pinned.
