# Where did the manual promise less than was asked, and why?

Skein was asked for five promises: saved means resent until confirmed; exactly once; causal order; missing only if no reachable peer holds it; and no silent drop.
A model listed each place where the manual of c127f9f promised less. Another, which wrote none of the fixes, then read each against the code and the cases.

Each is **fixed**, **asked for** by the app or by those promises themselves, has **no fix**, or is **open**. The README's [known issues](../README.md#known-issues) list the open ones.

## Saved and confirmed

| The manual said | Verdict | Why |
| --- | --- | --- |
| Resending may end at one receipt after 10 s, or sooner if no more members could be reached | Fixed in part; the rest is asked for | [Sleepers and relayed members now count](bugs/goodbye-shrinks-quorum.md). A peer has confirmed, the author keeps the message in its log, and members go on comparing. Waiting for three would fill the outbox of any pair whose third member has gone. |
| That receipt may be a liar's, or from the author's other device | No fix | Keys are free, and a member can delete what it has proved that it holds. Another device is another disk. |
| A restored node calls a message that comes back confirmed | [Fixed](bugs/restored-confirms-without-receipts.md) | |
| `Discard` loses saved messages, and tells nobody | Asked for | That is the call. `Leave` loses none. |
| So does a lost, wiped or restored disk, or damage to both outbox files | No fix | `Send` returns offline, when one disk has the message. Once all its copies are gone, nobody has the bytes or knows of them. |
| `OutboxLost` may be too low | No fix | The count comes from a third file. Whatever file is the last to survive may be older than the last send. |
| `GiveUp` can destroy own messages that follow a lost one | [Fixed](bugs/give-up-destroys-saved.md) | |
| A confirmed message is deleted if all holders leave while paused or unlinked | [Fixed](bugs/leavers-delete-last-copy.md) | A member that no leaver has met or heard of has no fix: to the leavers, that channel is the same as one that all have left, in which the last must delete. |
| A message that all others skipped stays unconfirmed, and `Leave` waits for it without end | Asked for | No peer has confirmed it, so it is still resent. It shows as stranded, and `Discard` ends that. |

## Exactly once

| The manual said | Verdict | Why |
| --- | --- | --- |
| Once is for the log, and the app must store positions | No fix | A crash can fall between the app's effect and any record that Skein keeps of it. Only the app's own transaction holds both. |
| After a wipe, a restore or damage, even one bad byte after a power loss, positions are stale and the app must skip IDs itself | No fix, but open for that byte | The order of concurrent messages was only in the lost bytes. The app gets an error, and no repeat. Most damage is mended in place, [also on a full disk](bugs/mark-refused-by-full-disk.md). A bad byte after a power loss passes for a torn write, and [can put an answer first](bugs/damaged-last-record-after-power-loss.md) if no holder is in reach. |
| A key is forgotten if the log and the note of the last message are both deleted | [Fixed](bugs/key-unknown-though-in-log.md) | So is [joining again](bugs/rejoin-writes-first.md). [Two kinds of key](bugs/keys-not-known-again.md) are open. |
| A key is forgotten with its trimmed message | Asked for | The limit bounds the disk. Without a budget the last 10,000 keys outlast their messages. |
| A key is forgotten by a wipe | No fix | Keys are private to a folder, and an empty folder is the same as a new device |
| The page may post twice after an older disk with nobody in reach | [Fixed](bugs/page-resends-in-doubt.md) | A plain copy is, byte for byte, a node that was switched off. But the page knows that it is retrying, and waits. |
| `skein chat` shows history again at each run | Asked for | `--history` says how much |
| Delivery needs a holder online at the same time | No fix | No server holds messages. It is a delay, and an always-on member ends it. |
| Delivery needs UDP, and one version | Not built | Both act as a partition: they delay, and lose nothing. A round trip of 4.5 s did too, which is [fixed](bugs/slow-pair-never-links.md). |
| From now skips history. A slow reader gets `ErrTrimmed`, since retention may remove unread entries after 1 s. | Asked for | Each is an option that is off by default, and is reported |
| With a limit, or on a first catch-up, trimmed history is given up unasked, and a holder that is away for longer is too late | Asked for | The first has agreed to keep less, and the second is owed what follows its join. The gap is reported. |
| What all have trimmed is a gap | [Open](what-retention-cannot-do.md) | The member that goes without may have asked for no limit. We know of no fix that keeps the holder's limit. |
| Trimmed text may stay in a kept bundle | [Fixed](bugs/trimmed-text-in-kept-bundle.md) | Format 5 abridges such a bundle |
| With retention or from now, messages of an author that was copied back may be skipped, even unreported | [Fixed](bugs/skipped-without-a-report.md), but for a rest with no fix | They are delivered by their dates. No bounded memory can tell all of them from history, and those are listed in `Unverified`. |
| A lost record of trimmed IDs skips and reports new messages | Fixed for one file | It has a second copy. With both lost there is no fix: the other choice is to deliver twice. |
| So does a cut of over 262,144 chains | No fix | Keys are free, and memory is bounded. It is reported. |
| A missing message blocks what follows until `GiveUp` | Asked for | That is the order |
| After that, or from now, a member's writes may wait at all the others | [Open, with no fix that keeps the order](bugs/give-up-mutes-member.md) | The part that old history caused is [fixed](bugs/from-now-start-too-low.md) |
| An author that is cut off lacks its own messages in its log for 5 minutes | [Fixed](bugs/survivor-lacks-own-messages.md) | |
| So does one that is catching up | A delay only | They are in `Outbox` meanwhile, and enter the log when it has caught up. Logging them sooner would make all who catch up together fetch each other's one by one. |

## Order

| The manual said | Verdict | Why |
| --- | --- | --- |
| After a gap is given up, or from now, a question may come after its reply, marked late, or never | Asked for | Once the reply is delivered, the question can only come late or not at all. It takes `GiveUp`, `FromNow`, a limit, or history from before the join. [Needless marks](bugs/new-messages-marked-late.md) and [give-ups that spread](bugs/one-give-up-spreads.md) are fixed. |
| An ancestor of a gap that the search misses comes late or never | [Fixed](bugs/refused-search-is-no-finding.md) | So are [ancestors that are parked elsewhere](bugs/parked-ancestors-not-offered.md) |
| After a restore, a new message may precede its author's earlier ones if their holders are away for over 27 s | [Fixed](bugs/recovery-ends-too-early.md) for members that anybody in reach knows | Open for an unknown holder, and for [a retry after `GiveUp`](bugs/retry-after-give-up.md) |
| The same after a plain copy | No fix but to refuse sends offline | As for the page, above |
| It may also precede what the app had read and did not name | No fix | The disk has forgotten it, and only the app knows. `Send` takes those IDs. |
| A restored or damaged node refuses sends until it has its own back, or the app gives up | Asked for | Sending would break the order. The error is explicit. |

## Missing, and no silent drop

| The manual said | Verdict | Why |
| --- | --- | --- |
| "Reachable" means connected during two searches, and a member may give up what a neighbour has just got | [Fixed](standing-search.md) | A search now stands. A holder that comes after it has ended withdraws the report, or its message comes late. |
| A member with retention may report a message that it has had | [Fixed](dated-messages.md), unless it has forgotten the ID and nobody holds the message | That rest has [no fix](bugs/skipped-without-a-report.md#why-it-cannot-always-be-delivered). False gaps after repeated rollbacks are [open](bugs/checks-excused-broken-promises.md). |
| `forgetful.toml` made false reports of a gap | [Fixed](bugs/new-messages-marked-late.md) | None in ten seeds (simulated) |
| About one drawn seed in 3,000 fails | Fixed for those seeds' causes | Fresh ones still fail now and then, as above |
| A report may take over 90 s, since a catch-up puts it off | [Fixed](bugs/outrun-by-trimming.md) | |
| A lone member reports nothing | Asked for | It has asked nobody, and is not synced |
| `Missing` lists 256 IDs, and `Gaps` the latest | A bound that hides no loss | The list is not empty while anything is missing, and `Skipped` counts all |
| One ID stands for ancestors that are not named | No fix | Only the lost message names them |
| `Sync` covers only the neighbours that answered | [Fixed](bugs/sync-forgets-named-head.md) for those that are heard, or go after answering | One that is silent throughout has no fix: it is the same as one that is dead |
| `Send` is also refused under overload or in a recovery | Asked for | `ErrBusy` is explicit, and is an `ErrFull` |
| Ephemeral messages are dropped silently | Asked for | That is what the call offers |
| A wrong clock at a start can trim early | [Fixed](bugs/clock-ahead-deletes.md), but for a rest with no fix | A clock that stays ahead is the same as a machine that was off for that long |

## Where the manual contradicted itself

Each was checked against the code.

| One page said | Another | Now |
| --- | --- | --- |
| Only `Discard` ends resending | `GiveUp` does too | The first, by a fix |
| `Leave` deletes once own messages are confirmed | It also waits for a last copy | The second, which is stronger |
| All that a member may not get is reported | Some misses are not | The first, by a fix. One run with a shortened record [was never traced](bugs/skipped-without-a-report.md#related-limits). |
| A key ends with its message | It also lasts among the last 10,000 confirmed | It lasts at least as long as its message, and the second holds unless a budget is short |
| `Sync` has all that the neighbours had, and fails while one is missing | It asks eight, passes over the silent, and may have "reported it" | It fails while one is missing, by a fix. It does ask eight, and passes over the silent. |
| Confirmed is on three other disks | One receipt that is 10 s old will do | The second |
| No freeze leaves a node `Synced` | Some go unnoticed | The second. `Sync` always asks afresh. |
| No height or neighbour's word keeps a message out of a log | A height does after damage, and 512 borrowed IDs do from now | The second. The former is reported, and the latter is history. |
| Removed text is in no file | There are two exceptions | The second, of which one is open |
| A restored folder is safe | A plain copy needs `Sync` before a send | The second |
| Members learn nothing from a key's stamp | They can tell that a key was used twice | The second, since the nonce repeats |
| An unknown query parameter is always an error | Only on a request that takes any | The second. Refusing the others now would break clients, and gain them nothing. |
| Nothing is published before it is synced | A carrier sends a bundle before its disk has it | No message is. A bundle only repeats messages that are on their authors' disks. |
