# Confirming by receipts

## The problem

A message may leave the outbox only when other members provably have it on disk. A neighbour's summary is
such a proof if one of its heads descends from the message.

## Options

| Option | Cost |
| --- | --- |
| Work it out from summaries | The author tracks, for every bundle since its oldest unconfirmed message, which of them that bundle covers. That must survive restarts, and fails when the neighbour's heads are ahead of the author. Not built. |
| **Ask, and get a receipt with the whole ID** | Two frames of about 25 bytes for each of six neighbours |

Each of an author's messages depends on the one before, so one receipt proves all earlier ones. A neighbour that
lacks the message answers once it has synced it. A second query for the same ID makes it fetch the message.

A message is confirmed only after it is in its author's own log. Otherwise a restart could forget it, and the
author's next message would not cite it.

## What it costs

Simulated, `fifty.toml`: queries and receipts were about a sixth of all packets by arithmetic, so queries wait for
a stripe to ride on. Waiting 150 ms cut packets from 444 to 420 a second, but raised the p99 time to confirm
from 541 to 817 ms, and a story that wants confirmation within a second failed now and then. With 60 ms,
and repeats sent at once, it is 530 ms and the packets are back at 444.

## Neighbours that never answer

Fewer than three receipts used to count only once every neighbour had answered, or had said that it was blocked behind a missing message.
A member with a full disk does neither. In a channel of four, `Send` then failed with `ErrFull` after 279 messages of 60 KB (simulated), and a newcomer
on a 2 Mbit/s downlink did the same to a pair (real processes).

| Option | Outcome |
| --- | --- |
| One more reason to answer "blocked", for each kind of trouble | Not built. It does nothing against a neighbour that is silent or lies. |
| Wait 10 s from the send | Not built. After an outage every message is older than that, so the first receipt would confirm it alone, just before the others arrive. |
| Wait 10 s from the first receipt, for each message | Bounds the delay, but keeps 10 s of traffic in the outbox for as long as the trouble lasts |
| **The same, and then do not wait for that neighbour until it answers** | Kept. It made the "blocked" answer needless, so that is gone. |

The old wait for dialling began again whenever a link went down, so a neighbour that came and went could extend it for ever. The clock of each message now caps it.

## Members that leave

A member that has left lingers until its own messages are confirmed, and used to give receipts meanwhile. Two such members confirmed each other and deleted both copies.
A leaver now answers "leaving". That fixes the reported cases, but three more lose a message in the same way, with one member of three switched off:

| Order of events | Cure |
| --- | --- |
| B gives a receipt and leaves, and its goodbye is lost. A counts the receipt when its 10 s are over. | With fewer than three receipts, one must be under 2 s old. A pushed withdrawal would be lost like the goodbye. |
| B confirms and leaves. Then A leaves, with an empty outbox. | A notes on disk that its last confirmation left a known member out, and hands its log on before it deletes it. |
| A leaves on B's receipt. Then B leaves. | A's query says that it is leaving, so B makes the same note. |

The two notes were meant to let an offline member delete at once. They failed twice. The independent check had three witnesses and their author all leave, so every leaver with a neighbour
was made to hand its log on. The next check paused the four first, or restarted them without a link, and the message went with them again (real nodes).

No note can be right, because the danger lies in what other members do later. So both notes are gone, and every leaver with a log hands it on, linked or not.
The price is that leaving while offline deletes nothing until the node has met a member that stays. `Discard` is there for an app that wants it gone.

Reading the new rule then showed three more ways to lose the message, each now a story:

| Order of events | Cure |
| --- | --- |
| The holders hand the log to a newcomer that has never met the absent member. It leaves as the last member. | A leaver's query names the absent members. A flag would have done for the waiting, but nothing could ever clear it, and the newcomer could dial nobody. |
| They hand it to a member from now, whose receipt for the heads says nothing of older messages | Such a receipt does not count while a member is absent. Three of them do, or a leaver among phones would never go. |
| A leaver has lost its file of neighbours, and so knows of nobody | An empty list counts only if it was read from that file, or the member has since been synced |

Counting members that were only heard of made the last member of a channel wait for ever, since the introducer still named those that had left. A goodbye now says that its sender has left.
What remains: `Discard` and a lost disk tell nobody, and a member that takes the log may trim it.

## Found by drawn scenarios

| Fault | Cure |
| --- | --- |
| A `Leave` whose sync failed left the channel open under the mark of leaving, and the next start deleted what had been sent since | The channel closes as soon as the mark has its name |
| A neighbour skipped a message and later got it, marked late. Its author never asked again. | Refused messages are asked about after 10 s, and then ever more rarely, down to every 10 minutes |
