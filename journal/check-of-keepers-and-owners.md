# Do sealing, keepers, owned channels and the one-sync journal keep their promises on real nodes?

A model did this check, and wrote none of the product's code. All figures are from real processes on one crowded machine, so the waits are rough.

## Method

The rig is that of [the check of format 5](check-of-format-5.md): phones behind NAT, a round trip of 90 ms, 10-20% loss, uneven authors, and ext4 volumes that lose power. It gained two modes.

- **`keepers`.** Keepers are killed, frozen and cut off, fill their disks, and lose power, also all at once. One at a time they are wiped, rolled back, replaced, added and drained.
  Apps note when they are told "kept", and who ended each sync. At the end all members are killed, and a newcomer syncs with each keeper cut off in turn.
- **`owned`.** Two moderators ban, mute, unban and redact while they have faults themselves. Apps follow the changes, and judge their stored messages again.

Links are encrypted, so a packet capture would show no text even if a keeper could read. The check searches each keeper's memory instead, and its files.

| Promise | How it is checked |
| --- | --- |
| Saved, once, in order, retries, `Sync`, missing | As before |
| A kept message is never lost | Every member and every newcomer has it, also if its author's folder was put back |
| A `Sync` that keepers end has all that was kept before it | Against the log's end just after the call |
| A keeper cannot read | No text and no channel name in its files or memory |
| Members agree | All have the same marks on every message |
| A ban is exact | What the moderator had read stands. What was first tried after the ban is void. |
| An app hears of each change | Its stored verdicts equal the node's last |
| A redaction erases | No member's or keeper's file opens to the text. The same search must find every other text. |

With `plant`, the checker caught all 16 kinds of planted fault: the earlier eight, two for keepers and six for moderation.

## Finds

| What happened | Case |
| --- | --- |
| An earlier release accepted a sealed invite. After the upgrade that channel was set aside, with its saved messages. | `upgrade/format4_joins_sealed_channel` |
| A restored writer's retry of a redacted post got `key_reused`, which invites posting it again | Seed 113 |
| After a revocation, a channel's invite was still the revoked one | A script |
| A recovery waited for a member that only ever visited the keepers | `restores/members_without_links_answer_recovery` |
| A wait for "kept" failed with the old quota's error after a larger pass was attached | `quotas/new_pass_ends_quota_error` |

Those five are fixed. One is open: a keeper that was cut off can still say "ready" 3 s after the heal, although it does not yet count. If another fails then, the two that are up end no sync.
`keepers/healed_keeper_blocks_no_sync` failed 4 of 6 runs, and its control none of 2. Drawn seeds 122, 129 and 224 showed it. Nothing was lost.

A revocation right after another can be refused with `partial`, which is explicit, and was left.

`recorded_run.py` failed seeds 109, 130 and 216 for 34 messages that fewer than three members confirmed within 10 s of the send. In each the other members had faults, and another disk held the message.
The manual's 10 s run from the loss of a link and not from the send, and in each seed the first such confirmation came 10.3 s after a member had stopped or filled its disk.

## What the changes did to the tests

- Sealing left two searches for trimmed text proving nothing, and a third waiting for ever. Two cases searched only the channel's folder, and so missed the journal. All five are mended.
- Sealing gave the pinned drawn seeds other paths. Seed 83008218 now passes with its fix taken out, so only its scripted test guards that bug. The other pinned seeds were not tried so.
- The stories of damage now replay the journal first, since a start would mend the damage. Damage beside a live journal is left to the drawn seeds and the store's tests.

## What went wrong in the check

Five failures were taken for the rig's, and it was changed for each.

- Its app waited 8 s on each answer to skipped history, and so never came to rest. It now syncs and goes on, as the manual says.
- It then called such a sync an error when the node's own `Leave` cut it short.
- It took a send that `Leave` had cut short for one that was never made.
- Its moderators redacted each other's posts without the owner's key.
- It cut one keeper off in the instant that it healed another. Two were then out by the manual, and no sync by keepers ended for 40 s.
  Waiting until all three said "ready" was not enough (seed 129): a keeper says so until it hears that it was fenced. Nor was waiting 3 s first (seed 224), so blaming the rig was a wrong guess: it is the open find above.
  That is a real price of fencing: two keepers can be up and hold everything, and yet end no sync.

## Not checked

Pushes, the page and the chat; the content key in a keeper's memory; Go and `mobile` under faults; more than about 40 nodes. The drawn runs have one channel when they have keepers or owners. One script had 40 channels through changes of the fleet.
A message that was in flight at a ban is checked only for agreement.
