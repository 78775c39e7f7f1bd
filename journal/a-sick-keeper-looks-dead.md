# A keeper that cannot work looks dead

## The problem

Since keepers have fronts, the goroutine that acknowledges a packet is not the one that answers the call. That was meant to let phones tell a slow keeper from a dead one, and it did.
But it made a third kind: a keeper that acknowledges everything and does nothing. [Followers stayed with it](bugs/a-hung-keeper-looks-alive.md) and called themselves synced.
Every path for a dead keeper worked, and was well tested. So the cheapest cure is to turn the third kind into the first.

## What counts as stalled

About nine earlier bugs came from mistaking overload for a fault, so the measure must never be lateness.

| Measure | Verdict |
| --- | --- |
| The inbox's oldest item has waited for 3 s | Not built. An overloaded keeper would fall silent, and send its load to the other two. |
| The engine has ended no step for 3 s | Kept. The board already has the time of the last step, so it costs the fronts one load for each batch of packets. |
| A commit has been out for 3 s | Not enough. One commit may hold hundreds of syncs, and all three keepers of a fleet with slow disks would then fall silent together. |
| A commit is out, and the disk has ended no sync for 3 s | Kept. The disk's lowest layer counts syncs. |

A stalled commit leaves the engine running, so the keeper could have said so in words: by ending its watches, giving up the first seat, and refusing mirrors. That is three mechanisms, each with a protocol that older nodes do not know.
Dropping all packets is one line at each of four places, and works for older phones and siblings too.

The first build took 22 s on real processes where the simulator took 6 s. In the 3 s before it fell silent, the front saw calls wait, and told its phones that it was strained.
A strained keeper is pinged only every 15 s, and given four times as long to answer. So calls that wait for a single long step no longer count as strain.

## The word of two seats

`Synced` on the keepers' word needs two seats, since a kept message is on one of any two. The first plan was for the phone to get both words itself: never follow the watched seat, count no mirror, and have each watch answered every few seconds.
On paper that doubles the watches of a large channel. It also costs an app with 200 quiet channels a call for each of them every few seconds, which a thin line cannot carry.

The keepers already exchange their heads five times a second. So the watched keeper gives the second word: it holds a watch only while it has all that one sibling had 4 s ago.
And since a stalled keeper acknowledges nothing, the ping that a session sends anyway is the periodic answer of the engine. Neither costs a packet.

What this leaves: a phone notices a dead keeper only at its next ping, which is after 2 s, or up to 15 s at a keeper that is strained or has 15,000 sessions. A keeper of an earlier release still hangs in the old way.
