# Why does a crowd that joins or wakes at once jam the network?

## The problem

In [a real run of 57,000 phones](real-machines-with-the-feed.md), joining took about 2,000 packets a phone, and the network jammed when all sleepers woke. Each keeper took in up to 170,000 packets a second.

Two private builds reproduced parts of that. Each figure is from one run, and both rigs slow the keepers down so that a small crowd loads them as the large one did.

| Rig | Crowd | Keepers |
| --- | --- | --- |
| Simulated | 3,000 phones in quiet kept channels, one of 1,600. They join within 20 s, and nine in ten sleep and then wake within 30 s. | All prices are multiplied by 19, and a packet costs 10 µs before that. |
| Real processes, on a shared machine | 1,800 phones on three cores, in such channels | Each sleeps for 32 times the estimated cost of a packet, a handshake or a call. |

## A quiet kept channel has no standing crew

From 1,500 members a channel used its carrier in silence too, so each awake member found about 40 links, and did so again after each sleep. A kept channel now waits until it is busy.

| Simulated, over the join and the wake | Before | After |
| --- | --- | --- |
| Packets from a phone to other phones | 2,260 | 330 |
| Packets from a phone to keepers on links | 77 | 53 |
| Links a membership | 15 | 5.3 |
| Syncs a phone, in the join | 102 | 81 |

On real processes the phones took 347 CPU seconds before and 189 after, and the keepers were as busy as before. That run also had the changes to hellos below.

The price is paid when nine in ten members fall asleep a second before the messages begin. With 1,800 members, simulated:

| Wait, p99 / longest, ms | Standing crew | None | None, and a member with one neighbour follows its keepers after 1 s, not 10 |
| --- | --- | --- | --- |
| 300 messages a second, for 6 s | 257 / 1,565 | 3,121 / 9,206 | Not run |
| 5 a second, for 40 s (last column: 15 s) | 168 / 617 | 311 / 6,982 | 629 / 1,652 |

After 10 s the p99 at 5 a second was about 200 ms. These runs predate [followers](../docs/mirrors.md#following-in-place-of-links), which need no links.

## Followers must not add to a storm

| Cause | Cure | Gain, simulated |
| --- | --- | --- |
| A joiner asked for room within 3 s, and a keeper said yes by its uplink alone. The looks were then slow, so the joiner linked again. | A keeper that is late puts the question off. | Looks a phone fell from 24 to 3.5, and all had their fleet at 30 s, not 70. The second run also scaled the pause between pings, so not all of that is the cure's. |
| The guide holds the census, which changes several times a second while a crowd joins. Each change went to every follower. | It is renewed once the count has grown by half. | Stream packets to each of 1,000 joiners fell from 27 to 6.7. |
| Admission counted bytes, but a lone message costs a keeper 5.9 packets for each follower. | Each bundle counts for at least 8 KB. | Not measured |

## Hellos

`crowd_test.go` in `internal/net/session` models a server that pays for each packet. Its 1,000 phones wake within 2 s, which is ten times its capacity, and their handshakes need about 22 s.

| Looks that have ended after | 10 s | 20 s | 30 s | 40 s |
| --- | --- | --- | --- | --- |
| A steady pause for 22 hellos, and then doubling | 39 | 332 | 678 | 876 |
| **A steady pause for 7 s, and then up to half the time waited** | 81 | 460 | 866 | 958 |

With other prices, no steady phase at all doubled or tripled the first column. We kept it, since a call should end within a second of a short outage.
So the server does not stay at its capacity in the first 10 s. That would take an answer that tells a phone when to come back, and a cheap proof that it is no stranger. Neither was built.

Four further changes follow from reading the code, and were not measured singly.

- A hello that was made anew after 10 s had no ticket, so the slower a keeper was, the more full handshakes it got. An urgent call now shows its ticket for 30 s.
- A phone that gives a session up says goodbye. In the keepers' profiles, repeats took 23 of the 27 s that sessions spent sending.
- An end that reads its packets late waits as much longer before it repeats any, and from 250 ms sends no spares.
- After the first three, only every third unanswered hello causes inquiries for a later list.

We did not reproduce 20 full handshakes a phone. Both rigs made about one for each keeper and start of the app, also before these changes.

## What only real processes showed

Up to a third of a slow keeper's packets were probes for [a tunnel](../docs/network.md#tunnels), half of them of 1,096 bytes. A phone takes slow keepers for a sign of a bad way, and the simulator does not run that code.
The probes waited for the engine, which dropped them. The fronts now answer them, and a phone repeats no kind that has been answered.

A front in the lab never learnt how long its packets had waited, so the rule that drops hellos when it is behind had not been run under load. It now learns that, as on a real socket.

| Real, one keeper, while 1,800 phones join within 15 s | Packets in a second, from 10 to 20 s | Of those, probes | Sent | Full handshakes by 20, 30, 40 and 50 s |
| --- | --- | --- | --- | --- |
| The front does not know that it is behind | 1,763 | 512 | 2,483 | 1,650, 1,768, 1,816, 1,855 |
| It knows, drops hellos, and answers probes | 2,896 | 1,278 | 1,449 | 374, 523, 1,198, 1,783 |
| **It drops probes too** | 4,193 | 1,900 | 214 | 354, 983, 1,380, 1,795 |

The front can handle about 4,400 packets a second. In the first row it was still full at 60 s, and in the other two it had room from 40 and 30 s on. But both made **no handshake at all from 10 to 20 s**:
a phone whose hellos are dropped sends more of them, and probes.

Two changes answer that. Unit tests check the counts below, but **neither change has been measured under load**, and the shares are estimates.

- A front that is behind takes one resumption for every 16 packets that it reads, and one full hello for every 64. At 4,400 packets a second, that allows 275 and 68 a second.
  A share of packets grows with the machine, which a fixed rate would not. A front may also be behind with few packets, so a hello passes once its kind has been refused for 100 ms.
- A search sends fewer rounds of probes. It dials at the same times as before, so a blocked network finds its tunnel as soon. The four rounds before the first dial stay, since fewer would send more lossy phones into tunnels.
  So a phone whose dials are refused at once saves little.

| Rounds of probes | Before | After |
| --- | --- | --- |
| While a dial hangs | 10 in 1.8 s | 6 in 1.8 s, and a last one at 3.4 s |
| With no tunnel to try, in the first search | 4 | 2 |
| With none, in each later search | 4 | 1 |

## Wrong guesses, and what is left

- We expected the phones' links to keepers to be the main cost. They were a thirtieth of the phones' packets. Still, of the joiners that know their channel to be large, only about 100 or a sixteenth now dial a keeper.
- Gathering a member's first address with other changes of the roll would save one write of the settings in twelve. It drew a pinned seed of brief sleepers in tunnels anew, which then failed, and it was not kept.
- **A join still costs about 180 packets and 45 syncs, not a wake's.** A newcomer learns its fleet from neighbours, and only they can end its join. Notices of the census are the largest part of the packets, and seven writes of the settings most of the syncs.
