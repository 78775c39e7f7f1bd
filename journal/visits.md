# How does a phone that wakes for a second use its keepers?

With an always-on member, a wake took a handshake and a link for each channel, `Sync` took 1 to 3 s, and a confirmation 10 s (real, by a model acting as user).

**Calls, and not links.** A session carries idempotent calls for all channels, and the caller repeats them over a new handshake if the keeper restarts. The welcome's Noise message has no payload, and its answers follow under the
session's keys. So all of a keeper's arithmetic, 0.26 ms (real), is one job off the mutex.

**Fetching by height.** The mesh's fetcher lists IDs and then wants pieces, on links. That is a round trip more, and its state hangs on `mesh.Peer`. A visitor asks for a span of heights less what it has, and goes eight times deeper while gaps
remain. It shares the delivery rule and the store with the mesh, and leaves searches, starts from now and recoveries to the mesh. In scripted tests a look takes one round trip, short news two, a branch 400 deep under the top seven at most, and 5 MB twenty.

**Spares,** at 15% loss each way and 90 ms, from a cold start, for a call that is echoed (simulated, 1,000 seeds). A call in the hello takes 90 / 268 ms at p50 / p99, and one of 300 bytes 178 / 355, in every row.

| | 3,000 bytes: p50 / p99 | Bytes sent for it | For 120,000 |
| --- | --- | --- | --- |
| The last one or two segments twice | 288 / 735 | | |
| A burst of up to four twice | 187 / 521 | 13,486 | 331,755 |
| One XOR of the last eight | 189 / 591 | 9,532 | 327,438 |
| That, and waiting for a delayed acknowledgement before a repeat: kept | 189 / 591 | 9,536 | 307,038 |

**How long a visit lasts.** The first choice, 40 s, outlasted a search: a drawn seed declared a message missing while its only holder was awake on a visit. We cut it to 20 s, so that a holder which is awake for a whole search has links in time. That cost 11% more
traffic at the keepers, and 1.18 pushes a wake in place of 1.13.

That was no cure. The seed still failed, with a holder that woke 18 s before the search ended. And a model acting as tester found that a restored phone waited for ever for members that only ever woke briefly (real).
The cause of both is that a visitor cannot know when it is needed. So a look's answer now summons the holders of the keeper's four lowest gaps, and everybody while a neighbour in a channel of under 48 is recovering.
That left out what keepers have trimmed, and searches that begin during a visit and are shortened by an earlier wait. So the summons now names every search that the keeper has joined, and a watch is answered when it changes.

**Results** (simulated, seed 1; p50 / p99 in ms):

| | Wake | Confirm | Push | Kept, and syncs that keepers ended |
| --- | --- | --- | --- | --- |
| `pockets`, 1,000 phones, small channels | 129 / 370 | 129 / 374 | 129 / 649 | 100% |
| Its large channels | 316 / 983 | 134 / 389 | | 100% |
| `announcement`, 3,000 phones, with visits of 40 s | 130 / 272 | 172 / 790 | 500 / 1,159 | 100% |

The fresh seed 73 gave wakes of 125 / 377 and 400 / 1,167, and broke no promise.

**What a wake costs.** `wake_kb` was 39 to 63 against 25. We expected spare copies to be most of it, and they were an eighth. [Sending a first repeat only once](visits.patch) gained 6%.
Headers are 7.5% of a backlog, and needless repeats were as much again. But a fifth of a short message is its author's key and the hash of the message before it, which a page can leave out.
That and the last two rows above took a short `pockets` from 33.4 to 12.7 KB, with the same waits (600 phones, seed 73).

**The deliveries of 11 to 28 s** all followed the death of a keeper. In a quiet channel most phones' only neighbours are keepers, and a full keeper leaves some with one. A dead quiet link takes half a minute to show.
A member with under two neighbours now watches too, which took the worst of three seeds from 24 s to 3.8 s (800 phones). It costs that member a ping every 2 s.
We first guessed at islands that are left when most phones fall asleep. Watching for 20 s after the loss of a neighbour, and relaying what a watch brings, took 20 ms off the p50 and nothing off the worst.

[helpers.md](helpers.md) has busy channels, and [records-in-visits.md](records-in-visits.md) owned ones.

## When the keepers are overloaded

On real machines, 54,400 phones attached within 30 s, and 90 s later three keepers had answered about 500,000 handshakes and were no calmer. Hellos did back off, but three rules undid that.
A hello was replaced after 1 s, so a slower welcome never counted. Every new call began the eager tries again. And so did every session that had stalled for 1 s, which all had, since the socket dropped their packets too.

Now a hello lasts 10 s, only a wake, a `Sync` or a send cuts a pause short, and each failure doubles how long a stalled session is kept. Pings go singly, and a keeper stretches them to about 1,000 a second in all.

| 2,000 phones; the keepers can read 15,000 packets in 10 s (simulated, one seed) | Sessions' packets in 10 s | Attachments finished in 10 s |
| --- | --- | --- |
| Before | 180,000, for as long as it ran | 5 |
| After | 45,000 for 30 s, and then 6,000 | 130 |

That alone is no recovery: the mesh's dials then filled the keepers, at 18,000. The model had one queue, and none of the priorities that a real keeper now has.
The first version kept a stalled session for 16 s even under a `Sync`, which a scripted test caught as a look of 32 s.
