# Getting through NAT

## Knowing that one is public

An outside address equal to the socket's proves nothing, since a firewall keeps the address. A probe from
a second introducer needs introducers that cooperate. But walks make strangers dial all the time, so
the evidence is free: a hello that arrives although neither end remembers anything sent the other way.
Until then a node behaves as if hidden, which is safe. The last to join a channel is dialled by nobody,
so a node makes up to three walks only to find out.

## Telling the origin of a walk whom to dial

The answer first went back along the walk, each step sent twice. With independent loss that is nearly
sure. In `field.toml` loss comes in outages, which take both copies, and few walks made it there and
back. The member found now also calls the origin through the introducer. The way back remains, for when
there is none. Simulated, `field.toml` with 2,500 phones:

| | Colours that a member lacks, at 20 s / 30 s | Members with under 16 links at 40 s |
| --- | --- | --- |
| Back along the walk (`8136bd1`) | 1.23 / 0.87 | 237 |
| And a call (`5cff634`) | 0.45 / 0.27 | 35 |

Those left are nearly all behind symmetric NAT. They can link only to the fifth that is public, and
the public members of the rarer colours seem to be full.

Public members had a median of 49 links against 29 for the others (1,500 members, the mesh alone).
Letting an overfull member ask ordinary neighbours to replace it brought that to 39.

## Real Linux NAT

Run once, with real `skein node` and `skein introducer` processes on one machine. Each node sat in a
network namespace behind its own router namespace, with nftables `masquerade` (`fully-random` for
symmetric) and conntrack's UDP timeouts at 30 s. There was no injected loss. Every node sent a message
after 10 s, after a further 70 s of silence, and 5 s after the introducer was stopped. Each round was
read back 2 s later.

| Routers | Family | Links | Rounds delivered to all |
| --- | --- | --- | --- |
| 3 cone | IPv4, IPv6 | all direct | 3 of 3 |
| 2 cone, 2 symmetric, 1 public | IPv4, IPv6 | direct wherever possible, and 3 relayed | 3 of 3 |
| 3 symmetric | IPv4, IPv6 | relayed | 2 of 3: none without the introducer |
| 3 cone, whose routers accept packets addressed to themselves | IPv4 | relayed | 2 of 3, likewise |

The last row is a case that our model does not have. The likely cause is that the first hello to arrive
makes a conntrack entry for the router itself, so the phone's own hello is given another port. Routers
that drop unsolicited packets are not affected.

The second row showed relays opened only to reach a second link. That was changed: a member with a
direct link relays only to get an anchor.
