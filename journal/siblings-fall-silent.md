# Why did keepers stop hearing their siblings when 400,000 phones woke?

**The problem.** In the real run of 400,000 phones on 30 keepers, every keeper's seats stopped being ready about 20 s into the last waking, most of them for two minutes or more.
**We found one bug in that run, and four weaknesses, but no proof of why just the siblings fell silent.** This entry has what the keepers' statuses and profiles show, what they rule out, and [what we changed](#what-we-changed).
The first three sections describe the code of that run.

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

Two later guesses:

| Guess | Verdict |
| --- | --- |
| A keeper's machine passes only 67,000 packets a second | No. In a later run keepers sent 100,000. |
| The network loses most packets between two siblings | Open. In a model, 80 to 90% loss gives just such silences. Only siblings have links, so theirs is a keeper's largest flow, which a fair queue would drop first. No run measured that loss. |

## What we changed

### A busy node took itself for frozen

The profiles of the waking show `Keeper.Thawed` on each of the eight keepers that I opened, and hardly at all before it. The hellos of their calls cost 40 times as much as in the longer phase of sending.
By the cost of a hello, a keeper hung up on its whole fleet every 2 to 4 s. A later run of 100,000 phones had about as many, **and no silent siblings,** so this is not the whole cause.
Each time all its mirrors lost their leases and their reads, and any long report began again. That may be why its output fell to a quarter. [The bug's entry](bugs/a-busy-node-takes-itself-for-frozen.md) has the fix.

In the next real run of 100,000 phones, all 48 keepers counted no pause, and the profiles of the waking show no hello to another keeper. That is weak evidence: the phones' disks filled early in that waking, and the keepers had under half of the load.

### Keepers backed off under loss

This is simulated: three keepers with 200 channels, for 180 s, one run each. The figures are the share of the time for which one keeper was informed, and its longest lapse.
Both later columns have the poll's timeout too. A short report names no channel, and a long one 100.

| Report | Delay each way | Loss | Before | Spares by measured loss | And a dead session counts as loss |
| --- | --- | --- | --- | --- | --- |
| Short | 0 | 70% | 95%, 3 s | 100% | 100% |
| Short | 0 | 80% | 41%, 29 s | 100% | 100% |
| Short | 0 | 90% | 9%, 69 s | 85%, 26 s | 100% |
| Short | 300 ms | 90% | 2%, 174 s | 67%, 46 s | 99%, 1 s |
| Long | 0 | 90% | 2%, 176 s | 83%, 29 s | 100% |
| Long | 300 ms | 50% | 75%, 9 s | 99% | 99% |
| Long | 300 ms | 70% | 7%, 54 s | 92%, 12 s | 92%, 12 s |
| Long | 300 ms | 80% | 2%, 167 s | 74%, 46 s | 74%, 45 s |
| Long | 300 ms | 90% | 2%, 176 s | 80%, 35 s | 100% |

Before, a keeper sent about 10 packets a second at 90% loss, since every timeout doubled. Now it sends up to 480 to its two siblings. The spares are bounded for each pair, and begin only at 40% loss, so the packet counts at 30% are unchanged.
A session often died before an acknowledgement could show the loss, and a handshake at 90% succeeds once in 100 tries. The last column cures that. It costs a dead keeper about 30 hellos a second from each of the others, where it got 4.
I did not trace the lapse of 45 s.

### A poll had no timeout

A poll is now replaced after 4 s, which is when its report could no longer renew the lease, or after twice the time of the last one. The session is replaced with it.
A cancelled call does not reach its server, so in the old session the new report would queue behind the old one. Without the doubling, a wiped keeper with a round trip of 5 s never got its channels.

### Blind watches came back each second

With 2,000 watchers that come back at once, a keeper that was cut off ended 32,000 watches in 20 s (simulated). We paced them at 200 a second for all its channels together, and took that out again.

| Option | Verdict |
| --- | --- |
| Pace them at the keeper | Built, and reverted ([the patch](patches/pace-blind-watches.patch)). It serves old phones too, changes nothing for a few watchers, and a waiting watch still brings that keeper's news and its summons. |
| Have the phone back off | No. It would hear no summons meanwhile, and a phone that is not current links. |
| Hold each watch longer, the longer the keeper is cut off | No. That delays a lone phone too, and the first wave is as large. |
| Renew the watches' lease by a short call that carries no feed | No. It shows that a sibling is alive, and not that its messages arrive. With spares, the ordinary poll gets through as well. |

The other three were not built. The pace gave a wrong answer: in a crowd, a phone could watch a keeper that was cut off for up to a minute, not 5 s. If it also read no other seat,
as phones of the previous release do, it said that it was synced for that long while it lacked a kept message. Being cut off may cost time, but never a right answer.

A phone that backs off would be right only if it stopped saying `Synced` meanwhile. It would also have to go on following, and not link, which both depend on that state today. That was too large a change to make untried.
It was [made later](bugs/blind-watches-came-back.md).
`TestAKeeperThatIsCutOffTellsEachWatcherInTime` now gives a crowd of 15,000 the same 3.5 s as an owned channel, and failed with the pace.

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
