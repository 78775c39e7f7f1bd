# Why did keepers stop hearing their siblings when 400,000 phones woke?

**The problem.** In the real run of 400,000 phones on 30 keepers, every keeper's seats stopped being ready about 20 s into the last waking, most of them for two minutes or more.
**The cause is not found.** This entry has what the keepers' statuses and profiles show, and what they rule out.

## What is known

- A keeper was silent to its two siblings, and seldom to any of the other 27. A pair stayed silent for 80 to 130 s, so no poll arrived in either direction.
- The two directions failed apart. One keeper had no ready seat while it still heard a sibling. So that sibling's polls arrived, and its own got no answer for over 2.5 s.
- The engines' queues were short, at 1 to 70 ms, and the machines still had 10 to 18% idle.
- Siblings had little to tell each other. No messages came, and most keepers were behind in 0 to 5 channels. Three were behind in none. Answering polls took 0.2 ms a second.
- In the same minutes the keepers' output fell from 470 Mbit/s to about 120, at nearly the same number of packets. One keeper that I followed got both back over the same minute.

## What it costs

A lapsed lease does not change a view, so the board went on answering looks, at 3,000 to 6,600 a second on that keeper. But:

| With no word from a sibling | Effect |
| --- | --- |
| Each watch ends after a second, with no view (`visit/cutoff.go`) | Every watcher comes back each second or so. This probably feeds the overload. |
| The keeper is not *informed* | It makes no pushes, and puts off some changes of subscriptions. An owned channel would not be served. |
| All three seats take themselves for the first | All three pack, and give orders to mirrors as the first. |

## The guesses

| Guess | Verdict |
| --- | --- |
| The engine, the fronts or the network lose keepers' packets alike | No. The other 27 are polled ten times more rarely, and were heard. |
| Long reports behind a collapsed window | It may contribute. But the window is at least three packets, and keepers with nothing to copy were silent too. |
| The congestion controller reaches a window of zero | Not in 3,000 random histories of delay and loss. |
| The limit on new sessions turns siblings away | No. The engine's own endpoint has no such limit. |
| A call can hang in a live session | Not on a model line with up to 60% loss, 900 ms of delay, outages and cancelled calls. The slowest of 225,000 calls took 13 s ([the test](patches/search-for-a-hung-call.patch)). It has no streams beside the calls. |
| The path drops full packets and passes short ones | Open. It fits the fall in the size of packets. A report to another keeper is about 350 bytes, and one to a sibling can fill a packet. |

Whatever holds a poll up, **it has no timeout.** A keeper replaces its poll only when the other's arrives after 700 ms of quiet. That is true of each poll from a keeper that polls every 2 s, and of none from a sibling that polls every 200 ms.
So the same fault would heal between other keepers, and last between siblings.

## What to do next

1. Put each sibling's session in the status: the age and the size of the open poll, the window, and the segments in flight. The next overloaded run then decides between the guesses.
2. Replace a poll that has been out for 2 s, and double that time until one is answered, so that a slow line still finishes a long one. This is not built.
3. Have the lease renewed by a call that fits a short packet and waits for no page of the feed, where that is safe. A lease on bans needs the whole feed, but ending watches may not.

## Where the keepers' CPU went

These are the 30 profiles of the waking, 12,808 s in all, or 2.4 cores of each keeper.

| Part | Share |
| --- | --- |
| Fronts, of which sending packets in the kernel is 17 points | 39% |
| The engine, under its lock. The mesh is a third of that, and ticks of the feed's streams about a seventh. | 21% |
| Full handshakes of sessions. One keeper made about 2,000 a second, and resumed 700. | 20% |
| The lab's own socket, for receiving | 9% |
| Hellos of links, as jobs, and the engine's own packets | 4% |
| The Go scheduler and the collector | 4% |

So an engine ran for half of the time on average, and more engines would not have helped. Three in four sessions began without a ticket. Tickets that serve the whole fleet might save most of the handshakes.
A faster X25519 would [save about a third of their cost](keeper-engine.md#what-i-guessed-wrongly-and-what-is-left).
