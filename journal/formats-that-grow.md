# How can the formats change without splitting a channel?

## The problem

Each of the first four formats split every channel, since only equal versions linked. Nobody can upgrade 400,000 phones
at once. Three things forced that:

- A frame had no length, so an unknown kind cost the rest of its packet.
- A node could not hash a bundle of an unknown form, so all that cited it waited.
- A greeting named one version.

The history shows the pressure. A lineage was hidden in a hello's padding, and a member's limits in a false frame 72.
A finished fix for expired text, the abridged bundle, was taken out again for lack of a format.

## The rule

A node skips what it does not know on a link, and carries it unchanged in a bundle.
[protocol.md](../docs/protocol.md#how-the-protocol-grows) says how to add each kind of thing. The options below were argued, not built, unless they have figures.

### Greetings

| Option | Verdict |
| --- | --- |
| A range of versions alone | It puts all additions in one line. A keeper or a browser may lack a part for good. |
| Feature bits alone | A new field in an old frame needs an order of layouts |
| Features as a varint | A later welcome could outgrow an earlier hello, and be refused as amplification |
| **A range, and 32 bits** | 5 more bytes. What follows is ignored, and signed. |

The fields up to the version stay where formats 1 to 4 had them, and so does the Noise pattern. That is all that is kept for old peers: both ends
can name each other. At first a node did not answer an older hello, as before. With real binaries, the user of format 4 who took a new invite
then saw no neighbours and no reason, and that user is the one who must upgrade. Now the hello gets an unsigned welcome, and both log the other's version.

### Frames

A length on every frame would cost a byte or two each, for frames that every version knows. So the kinds under 128 are closed, and only new ones pay.

Introducers' packets already ignored their tails, but a roster's last byte and a registration's last four were optional, so no tail could have been found. They are now always there.
The price is that format 5 cannot read most rosters of an older introducer, so introducers upgrade first.

### Extensions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Is a malformed list invalid? | No. The list is opaque to the parser, and a malformed one reads as unsupported. | Refusing it. An abridged bundle hides the list, so one form would be valid and the other not. |
| Where does it enter the hash? | By a digest, as the payload does | In place, which was my first draft. It leaves 512 bytes a message that neither retention nor a redaction can erase. |
| Does a post cover it? | Only the essential ones | *None:* an author could show two meanings as one post, and a plain retry of an unsupported try would be a repeat, so the text would never be shown. *All:* a retry after an upgrade would post twice. |
| How large? | 512 bytes, inside the present limit on a bundle | More, which takes the room for deps beside the largest payload: 48 are left, of 65 |

The two middle answers together need three sums in the digest, since an erased message must still give its post. They are on the wire only in an abridged bundle.
A message with no extension has the same bytes and ID as before.

A parsed message now holds its post, so asking for it costs nothing. Walking the list with an iterator made each parsed message escape to the heap, which
a test of allocations caught.

## Room for what is planned

| Feature | Where it goes |
| --- | --- |
| The grant of an owned channel | Flag `0x20` of a solo bundle and 8192 in a packed one, with 8 bytes after the date. Both are refused today. It affects delivery, so it exists only in channels with a new version of invite. |
| Redaction | The abridged form, which keeps IDs, posts and signatures. For a solo bundle it is `0x06 01 00` and then the solo form with its digest. That is refused today, since an omitted message is a cite and this one would cite itself. An owned channel will take it with a record that names it. |
| Sealed payloads | Inside the payload, as a property of a new channel, with a new version of invite. A key's number would be an essential extension. |
| Short author references | A new frame under a feature bit, from which the receiver rebuilds the bundle. Pieces are coded over a bundle's bytes, so a relay must cut it again for a neighbour without the bit. IDs and signatures do not change. |
| Keepers' sessions for a whole node | New kinds of packet, from `0x21`, with a handshake of their own. Lists, views and receipts inside a channel are new frames. |
| WebSocket members | The same packets in a stream. To others such a member is symmetric and relayed, since a contact has no room for a fourth reach. It tells an introducer more in a registration's tail, and neighbours by a feature bit. |

## The evidence

Package `internal/later` plays a version with one more feature, two frames and two extensions. The engine has one seam for it, `Config.Addition`.
It sends its frames ahead of real ones in the same packet, so a node that stopped at them would lose real traffic.

- **Simulated:** 24 members at 100 messages a second, with loss and NAT. Carriers lose power and come back as the other version, members freeze, and five are cut off.
  Each version then serves the history to the other from a backup. It passes on 63 seeds.
- **Real:** eight processes from two binaries, of which one is built with `-overlay`, with the same kills, freezes and exchange of history. One run had 1,454 messages, and took 25 s.

The story fails if the older version does not skip frames, does not skip them in letters, takes the union of features, or packs a message without its extensions.
Its first draft answered one letter in eight, and on 2 seeds of 36 no letter went between two later nodes. The story said so, and it now answers half.

## What was not expected

Two tests of the pacer failed as soon as the greeting was two bytes longer. They had passed on their eight seeds by chance: at the last release, 4, 8 and 13 of 80 seeds
missed three of their figures, and with the new handshake 3, 12 and 18. They now bound the median seed, with a floor for each.
