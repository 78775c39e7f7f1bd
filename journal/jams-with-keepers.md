# Why did a channel of fifty stay jammed, though it had keepers?

[The main job](main-job-with-brief-wakers.md) jammed in about half of its runs at a round trip of 80 ms.

## The mechanism

A private build printed each node's state, and its frames by kind, every 2 s.

The delay was not the cause. The switches that make it take 1.6 cores, and the whole run about ten. With the unchanged code it kept up for the 45 s that it had twelve cores, and jammed at once on nine (real, one run each).
Packets then waited in the switches, and not at the nodes' sockets. So no node [knew that it was late](short-of-cpu.md).

| In the jam (real) | Before it | After a minute |
| --- | --- | --- |
| A member's heads, and gaps | 2, and 1 | 35, and 300 |
| Its requests a second, for 50 messages delivered alone | | 400 |
| A keeper's allowance, KB/s | 550 | 40 to 100 |

Each author's messages had become a branch. Every member fetched all of them one by one, from neighbours that were as far behind. Keepers took the delay for their own uplinks',
and refused most requests, also their siblings'. So two of them stayed "filling", and nothing more was kept.

The simulator does the same once all packets pass eight shared queues.

## What was tried

Fifty phones send for 20 s through 9,000 packets a second, where the stream needs about 15,000. The figures are pairs lacking 70 s later, of 300,000 (simulated, one seed).

| Change, each on top of the last | Lacking |
| --- | --- |
| Sessions forget their shortest round trip | 103,000 |
| Keepers fetch pages from each other; a member that is outrun returns to a visit, and stays while that brings something; the rules of a large channel; fewer searches | 38,000 |
| So does one whose messages have been parked for 3 s | None, after 64 s |
| **It stays while pages are on their way, and heeds no summons; a deposit is answered once it is packed; searches as before** | None, after 52 s, and 47 s on a second seed |

- **Half a retreat gains nothing.** With 40 s of load, members that left the mesh and came back at the first need lacked 309,000 pairs, against 300,000 unchanged.
  Those in the mesh fill the queues, and sessions, which go by delay, make way for them.
- **A visitor's own messages raise the top of its log,** so its passes begin too high. A member that has once been stuck therefore follows the rule of large channels, and logs them only as they come back packed.
  Applying that to every busy channel of twenty gave 77,000 and 93,000 lacking after 40 s of load, against 97,000 and 63,000.
- **Fewer searches lost.** They were the most frequent frames in one real jam, so we put them off while gaps were being filled. That gained nothing here (50 and 49 s).
  Where every node pays 1.5 ms a packet it left 143,000 to 279,000 pairs lacking on three seeds. Without it four seeds left 0 to 43,000, and the unchanged code 27,000 to 135,000.
- **Keepers that are themselves short of CPU** say so, and members then stay in the mesh. We added that for the loss above, before we had found its cause, and did not measure it alone.
- **Pages between keepers** showed no clear gain in the simulator: 63,000 against 97,000 in one pair of runs, and 160,000 against 97,000 in another. They stay for the real runs, in which keepers without them did not agree for 40 s, on a very crowded machine.

## What is left

On twelve shared cores `peak_with_delay_jams` passed three runs of three, and settled in 11 or 12 s (real). On nine, beside other work that took the load average to 460, it had not settled after 30 s.

A network that passes half of what the stream needs still takes about five times as long as the load lasted. A third of the pages' bytes are bundles that the visitor has parked.
A channel without keepers has no such way out.

### A crowd still drained too slowly

[A later attempt](starved-crowd.md) found out why.

`crowd_stays_jammed` lacked 913,000 and 845,000 of about 5.5 million deliveries in two runs, and 4 and 13 pushes were over 30 s late (real, on twelve shared cores). We did not trace the pushes.

- The cores were not idle, in the run that we watched: the phones took ten. About 520 of 600 were in the mesh, and each got over 150 frames a second for 60 messages. No one function stood out in a profile.
- The keepers share that process, and get no more of it than a phone. Their round trips were 2 to 3 s, so the backlog was packed at under 100 messages a second.
- About 900 messages were published alone in the first 40 s. Their authors had come to the mesh when the keepers stalled, and no neighbour knew that the channel was busy.

Letting members of a large channel leave the mesh too was slower: 2.2 million deliveries after 181 s, against 3.1 million after 165 s (one run each). Having all authors that lag wait for a crew changed nothing (simulated, two seeds), since those that publish alone do not lag.
