# Why did members in tunnels wait longer than the others?

## The problem

`cases/field/udp-blocked` allows members in tunnels a p99 that is 100 ms above the others'. It failed on another machine, with 179 against 68 ms.
Four runs at once on four cores gave gaps of -12 to 141 ms, and 5 of 16 were over 100.

The first guesses were TCP and the relay's share of the CPU. But the medians were mostly 4 to 15 ms apart, and the gap followed the number of links.
Members with 10 or 11 links had none, and those with 4 to 8 had it. The simulator has no tunnels, and showed the same gap for metered phones.

In a channel of up to 18, the publisher deals each stripe to a member, which passes it to its neighbours and no further. Larger channels do so for each colour that has no relay.
That assumes a link to every taker. A metered member aimed for four links, and a member in a tunnel is metered.

Such a member orders the stripes that do not come. But it judges that by a stripe's last eight bundles, and at 30 messages a second a bundle has about two pieces, so the judgment takes seconds.
Meanwhile the publisher dealt afresh for each bundle, by loads that those very orders change. So the member often had no piece at all, and asked once the next bundle cited that one.

## The options

Simulated, 14 phones of which 5 are metered, 30 messages a second, six seeds. Each figure is the metered phones' p99 less the others', in ms.

| Rule | No loss | 10-20% loss | Their upload with no loss, kbit/s |
| --- | --- | --- | --- |
| As it was | 93 to 254 | 71 to 159 | 20 to 27 |
| A stripe stays with its taker | 35 to 109 | -52 to 119 | 19 to 25 |
| **Metered members link fully** | 1 to 12 | -42 to 106 | 19 to 24 |
| Both, and relays first (below) | 0 to 9 | -42 to 56 | 20 to 25 |

The first way of keeping stripes in place gave each taker a run of them. A short bundle's pieces are consecutive, so they shared one taker, and under loss the others' p99 rose from about 300 to 400 ms.
The second way dealt in turn as before, and only favoured the last taker by 0.9 of a stripe. [The patch](dealt-stripes.patch) has it.

Full links were not enough. The case has 17 members with its keepers, and the census puts that above 18 in about one run of five. With that forced, on real nodes and crowded cores:

| Rule | Gap of each run, ms |
| --- | --- |
| As it was | 11 to 47 in 14 runs, with a median of 24 |
| Deal to relays before leaves | 4, 10, 14, 18, 22, 45 |
| A stripe stays with its taker | -27, -16, 0, 3, 3, 10, 14, 44, 44 |
| Both | -11, -2, 0, 7, 10, 10 |
| **Outside a small channel, a metered member orders every stripe** | -1, -1, 0, 2, 5, 7, 13, 18 |

Two more runs each of the first and last met a stall of the machine, and had gaps of -158 to -345.

Keeping stripes in place was merged, and taken out again. Over 40 drawn lossy worlds of 20 to 400 members it raised the geometric mean of p99 over par from 1.40 to 1.52, mostly after cold starts and partitions.
The likely reason is that a moving deal makes members order more than they need, which covers losses.

Relays first lost too. Where every uplink is overloaded it leaves the leaves' unused. On one seed of eight, a quiet channel beside such a stream waited 1.0 to 1.1 s in place of 0.5 to 0.6.

## What it costs

With 10 of 12 phones metered and 10-20% loss, all stripes pass through one or two members. The metered phones' p99 rose from 330-563 to 513-586 ms, and their upload fell from 103-227 to 114-132 kbit/s.
They probably used to relay for each other. With all 12 metered, at 100 messages a second, full links took the p99 from 410-508 to 330-379 ms.

A member behind a symmetric NAT still cannot link to every taker, and orders what it lacks.

No rule helps against a disk that stalls. In one such run both p99s were about 3 s, and differed by half a second.
