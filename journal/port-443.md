# How does a member get in when its network blocks UDP?

## The problem

With all UDP dropped, a node kept its messages and stayed offline, and its status said "no other member in reach". That is the usual state of offices, schools and hotels.
The aims: fall back within 3 s with no setting on the phone, stay within 100 ms of the others' p99, and give strangers no open relay. [docs/tunnels.md](../docs/tunnels.md) and [docs/network.md](../docs/network.md#tunnels) have the result.

## Where does the tunnel end?

| Option | Streams for a phone | Change to the mesh | Catch |
| --- | --- | --- | --- |
| In the introducer, whose relayed links then do the rest | One for each introducer and keeper: six for one channel, and each wake pays their handshakes | Large: relayed links are a last resort, which walks do not find | A member is cut off when its relay dies, until rosters lead it back |
| **At a UDP port of its own on the server, as in TURN** | One | None | The server sends to addresses that a stranger names |

Only the second was built. The first lost on reading the mesh, not on a measurement.

## What keeps that from being an open relay?

| Option | Why not |
| --- | --- |
| Only to addresses that are registered with this introducer | One tunnel must serve channels at other introducers, and keepers |
| Only packets whose first byte is Skein's, and few until something answers | A DNS query may start with any byte, and its answer starts with the same |
| The server asks first, as ICE does | A round trip before each link, and nodes would have to answer strangers |
| **The question travels around the packet, which is masked, and the answer around the reply** | 17 bytes on about two packets a minute for each link |

Two holes showed on paper, and each has a test. An echo server returns the question, the tunnel answers it as it would another tunnel's, and the echo of that is consent. So a gate ignores its own nonce.
And a server that quotes a bad request would show the member the nonce. So nothing but a hello comes in before consent.

## How does a phone know where to dial?

A field in rosters cannot reach a newcomer that has never had UDP, and a field in invites leaves out those already handed out. So the rule is a convention: port 443 of the hosts that it knows anyway.
Any other place is one more entry in the list of introducers, which invites, tickets and replacements already carry. Keepers are known by address, for which few operators have a certificate, so they may show their own key instead.

That left out the newcomer to a channel with keepers and no introducer. Its invite had the keepers' addresses among the members', so it knew of no server and tried no tunnel.
Now an invite names the three keepers with their keys, which adds about 190 characters. Dialling port 443 of every member would have needed no new field, but it calls on people's homes, and must accept any certificate.
Half of each key would do, and save 77 characters, at the price of a second way to name a keeper. An invite from before the fleet was attached still needs an introducer.

## When does it switch?

Silence alone is no proof. If it were, one dead introducer would move a whole channel into a tunnel that is still up. Nor is hearing somebody: colleagues answer through any firewall.
So a node switches when a server answers through a tunnel and none does over UDP. On a good network it sends no extra packet, since only three unanswered tries start a probe.
The first version counted silent keepers even while introducers answered. When 54,400 real phones overloaded their keepers, probing took 2.3% of their CPU. Now one server's answer holds for two minutes.

`cases/field/udp-blocked`, on real nodes with no added delay. Each row is one run:

| Members, of whom 6 are blocked | Messages a second | p99 in tunnels, and outside, ms | The same, in the 10 s after the relay of 4 is killed |
| --- | --- | --- | --- |
| 14 | 30 | 103, 95 | 108, 90 |
| 36 | 30 | 108, 102 | 105, 87 |
| 14 | 150 | 96, 94 | 97, 95 |

Newcomers fell back in 1.0 to 1.3 s. A wake with its `Sync` took 0.03 s, or up to 0.12 s through the proxy.

## TCP under loss

The first version passed that case, and a tester, a model, then found a catch-up crawling at 10% loss each way: 1,000 messages in 22 to 28 s, where plain TCP (BBR) moved their bytes in 1.5 s.
The guess was the sender's pacer. There are three controllers that go by delay, and each took TCP's stalls for a queue. With 0.5 s excused in each place, three real runs each, all at once on three busy cores, with a round trip of 90 ms:

| Excused in | Seconds, with about 3 to fall back |
| --- | --- |
| The member's pacer | 32, 34, 44 |
| The sender's pacer, by what the member echoes | 32, 33, 36 |
| Both pacers | 22, 29, 30 |
| The asker's window and its timeouts | 11, 14, 16 |
| Those, and the sender's pacer | 7.7, 9.2, 9.9 |
| Both pacers and the window | 6.9, 8.8, 11.5 |
| **All four** | 5.6, 6.7, 7.8 |

So the window mattered most. As merged it takes 6.8, 7.0 and 10.3 s, and UDP 1.3 to 2.8. Live waits under loss were not measured, nor was CUBIC.

## Should the library link TLS and HTTP?

A test used to forbid it. An import that the app must add would have kept that, and left every app that overlooks it offline in offices. A small program on package `mobile`, stripped, on Linux:

| Client | Binary, MB | Resident pages of files when idle, MB |
| --- | --- | --- |
| None | 10.9 | 10.1 |
| `crypto/tls` alone | 12.7 | 11.2 |
| gobwas/ws, which has no proxies | 13.2 | 11.5 |
| gorilla/websocket | 13.5 | 11.6 |
| **coder/websocket, on `net/http`** | 14.1 | 12.1 |

Most of the cost is TLS itself. The last half megabyte buys the standard library's proxies. Among 12 such programs at 300 messages a second, the largest peak rose from 19.0, 18.9 and 19.0 MB to 21.6, 21.7 and 21.7, with the same heap.
That is within the 25 MB allowed. The lab's phone also maps the simulator and the judge, and rose from 23.3 to 25.6 MB, so it misses that target. Hiding TLS from it would have measured a library that nobody ships.

## Not done

- The simulator has no tunnels. To the protocol they are a metered member behind NAT that changes its address, which it does draw. The excused stalls are only tried on real nodes.
- A member in a tunnel still passes packets on for a neighbour that approaches a message's only holder. Refusing could make that message missing.
