# Finding the one member that holds an ID

## The problem

The first search ran one round a second until a radius of 24, and a holder answered by announcing the bundle to its
neighbours. That finds one lost message. It failed twice once members could forget.

- Members between the holder and the seeker that had trimmed or skipped the ID would not pass it on. The seeker reported
  "missing" while a connected member held it. The case of one holder behind such members showed that on real processes.
- A member that is far behind needs thousands of bundles from that holder, and not one.

## Options

| Option | For | Against |
| --- | --- | --- |
| Relay the bundle back along the search | No new link | Members carry what they do not want, once for each bundle of a long history. Not built. |
| Keep a list of members that keep everything | One hop | A list to spread, age and lie about. Not built. |
| **The claim travels back, and the seeker links to the holder** | Catch-up then works as with any neighbour | NAT: it tries directly, then through the neighbour or an introducer, then the next member on the way |

A radius of zero is only a question, so a search spreads only from members that have found no holder beside them. Most end after one hop.

## Time

Rounds take 20 ms for each link, from 150 ms to 1 s, so "nobody holds it" is known in 4 to 24 s. "Missing" still waits 27 s, for
members that are restarting. A member that has consented to a gap does not wait for that unless a member that it knows is out of reach.

We first let rounds go as fast as that bound allowed. In a jam everybody has gaps, and the searches made it worse. A round now lasts at least the least round trip.
