# Who pushes, and how do the others know?

A message must be pushed at least once through the loss of any keeper, and seldom twice, since each push wakes a phone.

**The first plan** had the first seat tell its siblings how far it had come. We dropped it on paper. Keepers' logs have different orders, so "how far" is a set of heads. A keeper that restarts or
refills has forgotten all notes, and would push every channel's last message again. And the tables of subscriptions would need an exchange of their own.

**Built: everybody asks.** A keeper whose log has grown sends its siblings its heads and the digest of its table. The answer is lacking, holding, pushing or pushed. That one question tells the acting keeper that
the news is on two disks, tells the others whether to step in, tells a restarted one that its news is old, and starts a merge of tables. Nothing about pushes is stored but the table.
Scripted tests kill, restart and wipe the acting keeper between a message and its push, and wipe all three in turn.

| Choice | Why |
| --- | --- |
| Subscriptions are not signed | The session proves the device's key, and siblings are trusted with the whole promise already |
| A fixed 2 s between a channel's pushes, with no backoff for a phone that stays away | A push may be shown with no visit, so silence says nothing |
| A failure pauses one channel, not the keeper. Later [one endpoint](bugs/push-retries-were-shared.md). | Some gateways answer 429 or 507 for one endpoint |
| A subscriber on a visit watches the first seat, and its renewed watch spares it the push | A watch says exactly what the phone has. A goodbye may be lost. One that has joined the mesh is still pushed to. |
| RFC 8291 from the standard library's parts, pinned to the RFC's example | Phones need decryption too, which is the same derivation. We did not try `webpush-go`, and send no VAPID header: the gateway is the operator's own. |

A wrong guess: the first test against a real ntfy expected each push once, and got the first one twice, within 0.3 s of the fleet's start. We did not trace it; probably two keepers acted before they had heard each other.
A takeover in the middle of a sweep also repeats the whole sweep.

**Reminders.** At first a push that the gateway had taken counted as done. `pockets` at 1,000 phones then had 72 `unpushed` verdicts (simulated, seed 1, 5% of pushes lost). In those that we read, the message was kept before the phone's latest sleep:
presumably its push was lost, and it woke for another channel only. Now a push that brings no look or watch is repeated after 20 s, three times at most between two visits. That gave 0 verdicts, and 1.13 pushes a wake in place of 1.12.
The price falls on an app that only shows notifications: three repeats each time it has been opened. The number was later raised to five: see below.

**Three faults that a model acting as tester found** on real nodes had one cause: a push was decided once, at the sweep.

| Fault | Now |
| --- | --- |
| The acting keeper had missed a subscription, swept, merged it, and told its siblings that all was pushed | A new target is owed the newest message since its date. One that is merged gets a minute's doubt, since the date is the device's. |
| A reminder or a retry repeated a text that had been redacted since | Each post asks for the message's verdict again. |
| After 1 s a keeper pushed what was not yet kept. The phone synced with the other two, and its look ended the reminders. | Such a push covers nothing, and is made again once a sibling has the message. Never pushing early would leave phones with no pushes while two keepers are down. |

Two more came from keepers that had just started. One pushed old messages by its old table, so it now waits up to 20 s for a sibling's. And in an owned channel, five of six subscribers once got no push while a keeper refilled.
A keeper that lacked their joins would skip them and tell its siblings that all was pushed, so it no longer says that. We inferred that cause, and could not repeat the run.

## Pushes that were never made

`pockets` had 3 `unpushed` verdicts at full size (simulated, seed 202), and 111, 0 and 97 on 200 real processes. Those had different causes.

**Simulated.** A full run costs over an hour of CPU, so we made the misses commoner: 500 phones, with 30% of pushes lost in place of 5%. At 15% there were none. We printed each push, look and sleep around each verdict.

| Cause | Verdicts, seed 2 | Now |
| --- | --- | --- |
| The push and its three reminders brought no visit. Each later sleep of that phone is a verdict too. | 10, of 4 phones | Five reminders. At 5% and some 40,000 pushes, a run expects 0.25 such phones with three, and 0.0006 with five. |
| The push was lost, and its keeper was killed or wiped before the reminder | 3, of 3 phones | For 100 s after a sibling's push, a keeper that comes to act pushes it again to those who have not looked in |

With both changes that seed has none, and 1.57 pushes a wake as before. A keeper that restarts before its siblings notice still loses its reminders. Copying each reminder to the siblings would cover that, for a call with every push; we did not build it. [A restarted keeper now asks.](bugs/restart-loses-reminders.md)

**Real.** The first try at repeating it, on three cores, had no verdict. On two it had 34. None of those phones had been pushed to at all in that channel, and the keepers' files of subscriptions still grew 100 s after the warm-up.
Half the phones' CPU time went on system calls, many of them to create and sync files. So phones fell asleep, or their processes ended, before `Subscribe` had got through, and the node forgot the call.

| Option | Verdict |
| --- | --- |
| The lab's app subscribes at each start, as the manual advises | It hides the fault. A real app whose call times out has no pushes until its next start, and only a push may cause that. |
| The node tries until it succeeds, asleep too | A sleeping node must be silent, and its process may be gone |
| **The node stores the subscription, and tries whenever the channel is awake** | Built. It also covers a newcomer that has yet to hear of the fleet, and a channel whose fleet loses to another. |

A phone that sleeps before any keeper has its subscription still gets no push until it has woken once. `Subscribe` has then not returned nil.

## Pushes to an old endpoint

`Subscribe` returned once two keepers had it, and the third could be the one that pushes. Each row has a scripted test that fails without its fix.

| Fault | Now |
| --- | --- |
| The acting keeper heard in one answer that the news was kept and that its table differed, and swept at once | It copies the rows first. Any two keepers have every subscription between them. |
| A reminder fell due before it had heard | `Subscribe` also waits for the first seat, for up to 3 s, unless that is failing |
| A keeper raised each subscription's serial above the one that it held, so that a wrong clock did no harm. A request that came late then beat its successor, at all three, for good. | The keeper only names a serial, and the phone asks again with it. Nobody asks again for a late request. |

We found the last by reading, while looking for the first. Three tries at showing the first with whole nodes passed on the old code, so its test scripts the sibling's answers.

**A banned phone's `Subscribe` timed out** if only one keeper answered, since a refusal took two. One is now enough if no other has accepted and the call is stuck, and so is the phone's own knowledge of its ban.

## Slow deliveries

Three runs of `pockets` with 1,000 phones (simulated, seeds 212-214) met all targets. Two phones that never sleep waited long all the same: one for 12 s, just after a keeper's wipe, and one for 20 s, soon after the sleepers had first left.
Both look like a listener whose neighbours have gone silent. We did not trace them further.
