# How soon does a phone notice that its server has crashed?

## The problem

An always-on member was killed and started again, and wrote. Phones behind symmetric NAT, each in 41 quiet channels, got the message up to 270 s later,
and said *synced* meanwhile (real nodes, found by a model acting as tester; case `connectivity/listener_notices_server_restart`).

Nothing answers a keep-alive, so a crashed public member looks like one with nothing to say. A phone nudged three channels a round, so the
time to notice grew with its channels. The restarted member dialled only two of its neighbours.

## Options

Only the last was built. The rest is argument.

| Option | Why not |
| --- | --- |
| The server answers a keep-alive for a link that it does not know | It would answer strangers. |
| It answers only the addresses that it remembers | It stores 48 a channel, up to 30 s late, and none after a wipe. |
| The keep-alive carries the channel's tag, so that the server can tell a member | Five more bytes in each. Three bytes would fit, but a stranger would hit one of 6,000 channels once in 2,800 tries. |
| The introducer tells a member that its anchor is silent | It would have to store every anchor, and does nothing for a channel without one. This might cost less than what we chose. |
| **Hear each anchor's node every second round** | Chosen |

The first three also do nothing if the server stays down, or comes back at another address. The phone is then as deaf.

Anchors form a tree, so watching them is enough to keep a channel in one piece. One nod speaks for all links to a node, and a keep-alive from
a member behind NAT counts as word from it. So only public anchors cost anything. A channel with no anchor watches all its links.

## What it costs

We wanted no more idle traffic, and missed that. `scenarios/idle.toml` has 1,000 phones in about ten channels each (simulated, seed 1, one run each):

| | Upload, bit/s | Download, bit/s | Packets sent a second |
| --- | --- | --- | --- |
| Before | 274 | 230 | 0.965 |
| Anchors, and at least one other link a round | 309 | 260 | 1.09 |
| Anchors, counted against the next round's three checks too | 298 | 251 | 1.06 |

Our wrong guess was that anchors would fall due evenly. A phone links in all its channels at once, so they fall due together, and
the rounds between kept their three checks. With up to six silent anchors the checks are now about as many as before. Each further one costs
a nod every 54 s, in a round in which the radio is on anyway. A bound that does not grow with the channels needs word from each server, so some cost remains.

## Result

In the case the six phones had the message after 1 to 51 s (real, one run). `TestTheLossOfAServerShowsInTwoRoundsHoweverManyChannels` fails without the rule,
both for a restart and for a server that stays down.
