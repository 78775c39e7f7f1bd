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
| A failure pauses one channel, not the keeper | Some gateways answer 429 or 507 for one endpoint |
| A subscriber on a visit watches the first seat, and its renewed watch spares it the push | A watch says exactly what the phone has. A goodbye may be lost. One that has joined the mesh is still pushed to. |
| RFC 8291 from the standard library's parts, pinned to the RFC's example | Phones need decryption too, which is the same derivation. We did not try `webpush-go`, and send no VAPID header: the gateway is the operator's own. |

A wrong guess: the first test against a real ntfy expected each push once, and got the first one twice, within 0.3 s of the fleet's start. We did not trace it; probably two keepers acted before they had heard each other.
A takeover in the middle of a sweep also repeats the whole sweep.
