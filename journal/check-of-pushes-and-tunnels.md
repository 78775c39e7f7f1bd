# Do pushes, tunnels and sleepers in owned channels keep their promises on real nodes?

The tester is a model, and wrote none of the product's code. All figures are from real processes on four cores of a crowded machine, so the waits are rough.

## Method

The rig is that of [the check of keepers and owners](check-of-keepers-and-owners.md): phones behind NAT, a round trip of 90 ms, 10-20% loss, uneven authors and volumes that lose power. It gained:

- **`pushes_run.py`.** Phones in 10 to 80 channels wake only to write or for a push, and half are killed in between. Two more only show notifications. The gateway is a real ntfy, and the rig decrypts with code of its own.
  Traffic is sparse, since in a busy channel the next push hides a lost one. There is no last sync.
- **`offices`.** Half the routers drop UDP, and firewalls come and go. TCP takes the same lossy line, at 2-10%.
- **`splits`,** of the whole network with its keepers, and **`mobile`,** in which phones call package `mobile`, and so the Go API.

| Promise | How it is checked |
| --- | --- |
| Saved, once, in order, retries, `Sync`, missing; kept, and unreadable to keepers; exact bans, agreement, erasure | As before |
| A kept message is pushed, through the loss of keepers | Within 45 s each subscriber has a push that stands for it, or has had it on a visit |
| Waking and syncing at each push brings the message | Each phone's log at the end |
| A push is true | Its ID, channel, author, post and text equal a send's. It is whole up to 3,500 bytes. |
| No push goes to its author, an ended subscription or a banned key | Against the times of those calls |
| A redaction erases | No push has the text 5 s after the moderator's sync |
| `Sync` covers redactions | A sync by keepers shows all that a moderator had synced before it |
| An upgraded channel loses nothing, and can get keepers | Runs that start with a80de10 |

With `plant`, the checkers caught all 11 and all 16 kinds of planted fault. At first the older one missed a planted second copy of the text "ok", which it could not attribute to a send. It now goes by the post too.

## Finds

The 49 runs had 116,392 sends, 1,870,518 reads, 27,367 pushes, 18,897 syncs and 3,867 faults, a split counting once for each member. None lost a kept message, or broke the promises of once and in order.

These are fixed. Each fix was checked, with its case in `cases` if it has one.

| What happened | Found by | Case |
| --- | --- | --- |
| In an owned channel keepers never copied subscriptions. Each push came thrice, and none once all three had been wiped in turn. | Seed 312: 315 of 593 did not come in 45 s | `subscriptions/owned_channels_subscriptions_are_replicated` |
| The keeper that pushes missed a new subscription, and its first message was never pushed | Seed 311 | `subscriptions/new_subscriber_is_pushed` |
| A push came before its message was kept. The phone synced without it, and got no other. | Seed 315: 3 of 1,575 | `pushes/early_push_is_fetched` |
| A restarted keeper pushed old messages to subscriptions that had ended | Seed 317 | `subscriptions/returning_keeper_pushes_to_no_ended_endpoint` |
| A reminder pushed a text 20 s after its redaction | Reading | `redaction/reminder_push_has_no_redacted_text` |
| A moderator redacted, synced and slept, and the record had not left its phone | Seed 312 | `redaction/reaches_keepers_by_sync` |
| A restored member waited for good for a keeper that had come and gone since its backup | Seed 304: all five restored members | `restores/does_not_wait_for_replaced_keeper` |
| With no introducer, an invite from a phone on a visit led nowhere | A script | `keepers/invite_leads_to_keepers` |
| With its log and journal both lost, a node believed a stale note, and wrote ahead of its own confirmed message | 22 trials of damage | `order/order_outlasts_loss_of_log_and_journal` |
| The page counted purged spam as unread; the chat never showed a message that came to stand again | A script | `chat/page_does_not_count_void_as_unread`, `chat/restored_message_is_shown` |
| At 10% loss, 1,000 messages took 28 s through a tunnel, and their bytes 1.8 s by plain TCP. Now they take 7 s. | Seed 320 | None |

Seed 304 passed, since the checker only counts an app that gives up a recovery. So read the findings in lower case too.

These are not closed:

| What happened | State |
| --- | --- |
| With no introducer, a newcomer without UDP cannot reach the keepers, and its status says `udp` | Open: `tunnels/office_newcomer_finds_keeper` |
| In an owned channel, a push was lost while one keeper refilled and another restarted | Probably fixed by 5fbb1d1. Before it, seed 403 showed it in both runs, and `pushes/refilling_keeper_skips_no_push` in one of two. After it, in neither one run of the seed nor six of the case. |
| A push went to the old endpoint 0.5 s after a change of subscription, and to the new one 0.1 s later | Seed 403, once. No case. |
| A sleeping node with no introducer created an owned channel and attached keepers. Its invite then led nowhere in 10 s. | A script, on two builds. Not traced, and no case. |
| A muted writer was told "kept" for a void message; a banned phone with an old list got 504 in place of 403 (seed 316) | Seen once each, early in the day. Not tried again. |

Two prices are as the manual says. A restored phone that wakes only briefly, among others that do, could not send for over 100 s (seed 329). And at 10% loss, a wake in a busy channel took 3.1 s through a tunnel and 0.6 s outside, at the median (seed 331).

## The last code

| Commit | Seeds | Sends | Reads | Pushes | Syncs | Result |
| --- | --- | --- | --- | --- | --- | --- |
| e185160 | 401-406, with 403 twice | 15,280 | 170,085 | 5,122 | 2,816 | 403 lost pushes; the others pass |
| 149d07d | 411-413 | 2,502 | 22,493 | 1,065 | 967 | All pass |
| df1cfa7, which adds only the fix for that | 403 | 188 | | 1,012 | 639 | None lost. It fails for the one push to an old endpoint. |

Seed 403 is `pushes_run.py` with `keepers=3,owned,wipe,rollback,replace,churn,gateway,kgap=25,channels=20,secs=120`.

## Cases that no longer reached their setting

Five cases stop early in the form that they had at a80de10. Two search for plain text, which is now sealed. In three, the journal mends the damage or holds the file that they delete.
With only those checks of the setting taken out, and the journal left live, all five pass. Widening them to 11 kinds of damage gave the one find above; `promises/damage_beside_journal` has the other ten.

`connectivity/node_past_listing_limit_stays_quiet` timed out because the rig searched a node's whole folder at each of 8,200 creates. It now reads one file, and the case passes.

## Changed tests

| Change | Verdict |
| --- | --- |
| `sendUnanswered` waits for the answer's loss | As strict. It now always reaches its setting. |
| Searches for sealed text; the rig's app syncs after a refused answer; a send cut short by `Leave` may have been saved | As strict, and as the manual says |
| The rig waited 3 s before it trusted a healed keeper | **Looser:** it worked around a bug. The wait is gone. Waiting for "ready" is right. |
| `TestASpammerThatIgnoresItsBan…` | The old form was wrong: in 45 runs no `Sync` lacked a logged message, but in 15 up to three void ones were logged later. The new one was **looser**: it no longer asked that logs agree. That is back. |
| `TestLibraryImportsNothingHeavy` allows `net/http` and TLS | Looser, as tunnels require. It is no fault test. |
| `TestLossCostsLittleTime`, the drained keeper, the pushes' `expect`, drawn owned seeds | Stricter: the earlier bounds are back, or excuses are gone |
| Expected failures that became ordinary tests; the seats' interleavings; counts of dormant links, pieces and ports; the journal's marker; a click by script | As strict |
| The simulator's findings follow backups and ended lives; a confirmation that was trimmed unread; a copy survives by order too | As strict: each mends the record, and widens no excuse |
| A member from now may mark what any member marked under a late entry | A little looser: any member, not just the one that gave it its start. A needless mark is allowed. |
| A sync is not judged if its disk is lost in the same window, with a waiver pending; a zeroed bundle counts as damaged | A little looser, each in one narrow setting in which the judge was wrong |
| A banned or revoked holder does not make "missing" wrong | Right, since members may take nothing from it |
| A simulated second device got no unsynced sends | **Looser:** it drew less. That was undone, and its seed is an expected failure. |
| A story of damage empties the journal first | As strict |
| Long tests run only under `-run` | As strict in CI, which gives `-run .`. A plain `go test` proves less. |

## What went wrong in the check

- Seeds 328 and 335 failed because the rig took a key's two devices for two keys, at a ban and at its end. The rig was mended, and nobody else has checked that.
- The first four forms of `pushes/early_push_is_fetched` passed. In those that were traced, the phone's look never reached the keeper that had pushed, so a reminder hid the fault.
- Seed 403 first showed four pushes of a redacted text. They came as ntfy restarted, 34 s after another phone's copy, so probably from its cache. That check now goes by the gateway's time. Nobody else has checked this either.
- The audit compared posts that a80de10 never gave, and so failed an upgrade. It now leaves out only those. Two more of its runs lacked `-calls`, so their apps never gave up a recovery; a80de10 failed the one that was tried on it alike. With `-calls` both pass.

## Not checked

More than 40 nodes, and so the second tier of relays; proxies and nginx in front of tunnels; keepers' quotas and retention; `OpenPush` in `mobile`; short author references, which were not built. Fetching from members had only two scripted runs, in which 24 phones each got 21 MB whole, under 5% of it from members.
