# Why do members that did not crash wait so long in small groups?

The scenario has 1,500 phones in 400 quiet channels of 3 to 24, 80% behind NAT, at 10-20% loss. Twice, 30% of them crash for 4 to 10 s, while an introducer is down.
Phones that had not crashed had a p99 of up to 5.3 s, and some waited 59 s. All figures here are simulated.

## Cause

We took each wait of over 3 s from the trace of three seeds, and looked at the links that both ends had at 60% of it.

| Then | Waits of 3-10 s | Over 10 s |
| --- | --- | --- |
| The reader had no live link | 254 | 296 |
| No holder had one | 125 | 0 |
| Both had, on separate islands | 67 | 7 |
| There was a path, or no holder was running | 57 | 6 |

A member of a quiet channel hangs by about two links, often both to its few public members. If those crash, it goes on believing in them. A listener sends nothing, so it finds out only
at a round of keep-alives, 27 to 54 s later. The crashed member is back within 10 s, but dialled only two of its old neighbours. A member that writes notices by itself, and needs 3 to 10 s.

## Cures

Each alone, on seeds 1 to 3. The waits are of phones that had not crashed, about 86,000 in all.

| | p99, s | Over 3 s | Over 10 s | Longest, s | Packets a second |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 0.95-5.3 | 810 | 309 | 59 | 5.5 |
| Oracle: no introducer fails | 0.77-3.8 | 636 | 251 | 53 | 5.1 |
| Oracle: each idle link is tested after 3 s of silence | 0.65-0.67 | 213 | 2 | 12 | 9.0 |
| After 10 s | 0.73-1.5 | 454 | 36 | 15 | 6.1 |
| Three links, not two | 0.86-1.5 | 634 | 179 | 53 | 6.1 |
| Four links | 0.66-1.5 | 488 | 114 | 58 | 6.8 |
| At a start, dial every remembered member | 0.70-0.85 | 369 | 50 | 52 | 6.4 |
| **At a start, dial those that were linked** | 0.72-0.84 | 394 | 47 | 52 | 5.4 |
| That, and a test after 10 s | 0.67-0.79 | 346 | 11 | 12 | 6.3 |

Testing after 10 s looks cheap here, but raises the packets of `idle.toml` from 1.06 to 5.19 a second. Dialling those that were linked costs one byte in the file of neighbours, and no packets that showed here.
On three fresh seeds it took the p99 from 1.0-2.6 s to 0.67-0.81 s, and the waits of over 10 s from 255 to 60. After a clean stop those dials are needless, since the file does not say how the run ended.

## The rest of the tail

With that cure, nine in ten of the waits over 5 s were of phones behind a symmetric NAT. Nobody can dial those, so they have only the links that they made: to one public member, or two through a relay.
Each row adds to those above it, on seeds 1 to 3.

| | p99, s | p99.9, s | Catch-up p99, s | Packets a second |
| --- | --- | --- | --- | --- |
| Unchanged | 2.2-5.4 | 21.9-23.9 | 3.4-4.0 | 5.5 |
| At a start, dial those that were linked | 0.71-0.81 | 5.5-7.9 | 2.8-3.3 | 5.4 |
| Those that were relayed too | 0.71-0.77 | 5.5-6.7 | 1.6-2.2 | 5.4 |
| In a conversation, check such a phone's links after 3 s | 0.64-0.72 | 4.8-5.4 | 1.7-1.8 | 6.1 |
| **If none answers, dial through the relay at once** | 0.59-0.64 | 3.3-5.0 | 1.4-1.5 | 6.2 |
| Not kept: check every member that has only two links | 0.60-0.65 | 2.7-5.1 | 1.4 | 6.4 |
| What we kept, on fresh seeds 911-913 | 0.60-0.64 | 3.7-5.1 | 1.6 | 5.8 |

A conversation is two messages within a minute, so `idle.toml` still sends 0.9 packets a second (200 phones, 20 minutes), and `night.toml` 1.9 against 1.8.

**A server's cold start.** The dials are handshakes that its neighbours would make anyway, once their checks had failed. They are spread over 5 ms a channel, so 30 s for 6,000. That is by argument: we did not run such a server.

## What is left

In a channel that has been silent for a minute, a listener whose neighbours all stay away still finds out only at a round of keep-alives. `TestAListenerInASilentChannelSoonReplacesItsOnlyNeighbour` is that expected failure.
Checking sooner is what the idle target forbids.

## Why a listener in a silent channel still waits

To notice a death within 5 s, it would have to test its link about every 2 s. A nudge and its nod are 64 bytes with their headers, so that is 256 bit/s for each neighbour, and a radio that never rests.
All of an idle phone's upkeep is meant to take 350 bit/s each way. The other way is for the member that finds a public neighbour dead to have the introducer wake everybody that it knows. We did not build that.
