# How does a phone that wakes for a second use its keepers?

With an always-on member, a wake took a handshake and a link for each channel, `Sync` took 1 to 3 s, and a confirmation 10 s (real, by a model acting as user).

**Calls, and not links.** A session carries idempotent calls for all channels, and the caller repeats them over a new handshake if the keeper restarts. The welcome's Noise message has no payload, and its answers follow under the
session's keys. So all of a keeper's arithmetic, 0.26 ms (real), is one job off the mutex.

**Fetching by height.** The mesh's fetcher lists IDs and then wants pieces, on links. That is a round trip more, and its state hangs on `mesh.Peer`. A visitor asks for a span of heights less what it has, and goes eight times deeper while gaps
remain. It shares the delivery rule and the store with the mesh, and leaves searches, starts from now and recoveries to the mesh. In scripted tests a look takes one round trip, short news two, a branch 400 deep under the top seven at most, and 5 MB twenty.

**Spare copies,** at 15% loss each way and 90 ms, from a cold start, for a call that is echoed (simulated, 1,000 seeds; p50 / p99 in ms):

| | In the hello | 300 bytes | 3,000 bytes | `wake_kb` in `pockets` |
| --- | --- | --- | --- | --- |
| The last eight segments twice | 90 / 268 | 178 / 355 | 187 / 521 | 44.1 |
| The last one or two twice: kept | 90 / 268 | 178 / 355 | 288 / 735 | 38.7 |

In `pockets` that moved the large channels' p50 wake from 302 to 316 ms, and their p99 not at all.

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

The fresh seed 73 gave wakes of 125 / 377 and 400 / 1,167, and broke no promise. In several runs one delivery to an awake member took 11 to 28 s, which we have not traced.

**Missed:** `wake_kb` is 39 against 25, and 63 on seed 73. It is 14.5 at 600 phones with no faults or pushes, so it grows with the backlog: headers, acknowledgements and repeated segments. We expected spare copies to be most of it, and they were an eighth.
[Sending a lost segment's first repeat only once](visits.patch) gave 36.2 on that seed, with the same wakes. It is not kept, since no fresh seed has confirmed it.

**Not built:** fetching a large backlog from awake members without joining the mesh, and handing a visitor's message to the carrier of a busy channel. A keeper spreads it alone.
