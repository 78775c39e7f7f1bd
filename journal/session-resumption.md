# How can a wake skip the handshake's arithmetic?

**The problem.** In a profile of aa13b6f9, 70% of what a wake costs a keeper was the Noise IK handshake: four X25519 multiplications and a new key.
A phone wakes many times a day and calls the same three keepers each time, so nearly all of that work proves again what was proved minutes ago.

**The choice.** Tickets, after TLS 1.3 (RFC 8446, sections 2.2 and 4.6.1), with the full handshake in the same hello. [docs/fronts.md](../docs/fronts.md#resumption-tickets) describes it.

| At the server, real (`go test -bench Server ./internal/net/session`, one run on a busy Xeon) | Time | Allocated |
| --- | --- | --- |
| A full handshake | 267 µs | 10.7 KB |
| Opening a ticket, deriving the keys and sealing the next ticket | 6.1 µs | 3.1 KB |

By themselves tickets raise a keeper's capacity little, because the engine's mutex then binds: [keeper-fronts.md](keeper-fronts.md) has that measurement.

## What happens when the ticket is of no use?

A keeper forgets its ticket keys when it restarts, and tickets expire. This was the main decision.

| Option | Why not |
| --- | --- |
| The hello holds only the ticket, and the phone falls back after a silence. An earlier trial had this form, with no fallback. | It costs a timeout after each restart. Worse, an overloaded keeper is silent too. Its phones would all switch to the handshake that costs 40 times as much, and keep it overloaded. |
| The keeper answers "ticket refused" | That costs a round trip. And the keeper would answer a packet that it cannot authenticate, while a stranger must get no answer. |
| Store the ticket keys on disk | A stolen folder would open recorded sessions. It does not help with expiry. |
| **The hello holds both, and the keeper chooses** | Chosen. The phone does the first half of the arithmetic each time, as it did before, and is spared the second half when the keeper resumes. The hello has 112 more bytes of overhead. |

Early calls cannot be in the hello twice, since 15 looks fill half a packet. So they are sealed once, under a key that the keeper can get either from the ticket or from the Noise message.
My first idea was to put the ticket's secret itself in the Noise message. That would have been wrong: a keeper's long-term key opens that message for ever, and so would have opened the resumed session.
The message holds a key that is derived from the secret instead. For a like reason the two kinds of hello have different prologues, or somebody on the path could cut one down to the other.

The 112 bytes are the room of three looks. A phone whose looks fit only in a plain hello sends that, so a ticket never costs a round trip.

## Other decisions

- **A new ticket in every welcome, and each is shown once.** Noise IK hides who calls. A ticket that was used twice would let an observer follow a phone across networks. This adds 100 bytes to a welcome, and so to the hello, which must be as long.
- **A renewed ticket keeps its expiry.** Otherwise somebody who once read a ticket key could follow a phone's chain of secrets for ever. An expiry in the ticket also spreads the full handshakes over the day, where dropping a key would cause them all at once.
- **No new key exchange in a resumed session** (`psk_ke`, not `psk_dhe_ke`). One exchange and a new key cost about 100 µs, which is more than all the rest of a wake. The [threat model](../docs/threat-model.md) states the price.
- **Old nodes need no code.** A phone asks for a ticket in the padding of its hello, which an old keeper ignores, and sends the new kind of hello only to a keeper that has issued one.
  If that keeper is rolled back to an old release, the phone's next hello goes unanswered, and the one after it, 10 s later, is plain. An urgent call now [waits 30 s](storms.md#hellos) for that.
- **A full table of sessions evicts.** It used to turn hellos away, which capped wakes at 262,144 in 25 s, or 10,500 a second. I rejected forgetting an unproved session after 2 s: a phone that wakes, and sends a message 5 s later, would wait a second for its dead session.

## Tickets outlive the app

At first a phone held its tickets only in memory. When 400,000 phones woke, three in four sessions then began without one, and full handshakes took a fifth of the keepers' CPU.
We suspected mirrors, key rotation and expiry. But the scenario alone explains the figure. Half of the sleepers are ended as they fall asleep, and 60% of all phones are killed at some time during the peak. So only a fifth still had their first process.

The driver now keeps the tickets that have not been shown in the file `tickets`.

| Real, 500 phones and 6 keepers, with such cold starts and kills. One run each. | Before | After |
| --- | --- | --- |
| Sessions for each phone after its join | 4.4 | 4.4 |
| Full handshakes among those | 3.5 | 0.13 |

| Option | Why not, or why |
| --- | --- |
| Tickets that serve the whole fleet | Keepers would have to share a secret key, and a restarted app would still have no ticket. |
| Put them in the file `asleep`, as the node falls asleep | Built first, and not measured. It needs no further file. But an app may be ended before that write, and one that is killed while awake gets nothing. |
| Store them in the engine's commits | A cache needs no sync, and must not delay a send. |
| **A file that follows the endpoint: 2 s after a ticket comes, and at once when one is shown or the node sleeps** | Chosen. A wake costs two small writes with no sync. |

TLS 1.3's rules still hold. A ticket keeps the expiry of its full handshake, and a start discards one that is over 12 hours old. It is shown once, unless the app dies in the moment between the hello and the write,
or a power loss or a plain copy of the folder brings it back. An observer can then link two wakes, and learns nothing else, since the keeper's random makes each session's keys new. The folder already holds the node's key, and backups leave the file out.

The simulator drives the engine without that driver, so its cold starts still make full handshakes.
