# How does the whole fleet serve one channel?

## The problem

With nine phones in ten asleep, the largest channel needs 16.6 Gbit/s. Its three seats have 3, and gave their sessions a third of that. The fleet of 21 has 21.
In `peak-asleep.toml` a woken phone got 6% of its line, and 18 keepers were idle. In `peak-fed.toml` every phone uploaded 1.4 Mbit/s while those keepers were idle too.

[docs/mirrors.md](../docs/mirrors.md) describes what was built. All figures are simulated unless marked, and each is from one run.

## What does a mirror hold?

Only the second option was built. The first was weighed on paper.

| Option | For | Against |
| --- | --- | --- |
| A whole channel on disk, like a seat with no vote | Redaction, trimming and bans come with it. | It must join from now, or copy a log of any length. It syncs each bundle beside the small channels' commits, and checks signatures that each reader checks again. It needs its own rules in the roll, recovery, quotas and leaving, and a deletion that survives a crash. |
| **A window of the log in memory** | No commit, no signature check, and nothing left after a crash. An earlier release opens the folder as before. | It has no records, so it must ask a seat about each key and each redaction. It holds at most half an hour of the peak. |

The window implements `feed.Log` and `feed.Member`, so the reader and the server are the ones that phones and seats use.

A redaction makes the mirror cut its window back and read that part again. Dropping the whole window would be simpler, but each redaction would then cost 18 mirrors up to 64 MB each.

## Who decides?

A coordinator would need a successor. So each seat invites by the load that it sees, in an order that is the same at all three, and a mirror stays while any seat wants it.

**A wrong guess:** each seat's guide at first named only the mirrors that this seat wanted. A follower then heard from one keeper that another was better, and from that one the opposite.
With 45 followers there were 70 to 90 moves a second. Now a mirror says itself when it is leaving, and all seats name all others.

**A second one:** a follower that had just moved skipped the next move. When mirrors went from 11 to 18 within two seconds, some stayed overloaded at 89 Mbit/s of 100. Putting the move off instead gave 77 at most.

## How does a follower know that its mirror has died?

| Option | Result |
| --- | --- |
| The watched seat names heads that do not come | It takes 1 to 2 s. It stays, for mirrors that lie. |
| Silence for five of the stream's usual intervals | Every pause of the packer moved all followers at once, several times a minute. |
| **The mirror sends a beat after 0.15 s of silence, in a busy channel** | Only the followers of a dead mirror move, after about 0.45 s. |

## Who follows, and who links?

A follower is admitted when its read reaches the end of the log, and the refusal is a note in that stream. So a phone that is turned away has still caught up.

- **A quiet channel reserves 100 KB/s for each follower.** At their true cost, three keepers would admit 20,000, and send nine in ten of them into an empty mesh at the start of a peak.
  At first the reserves of all channels added up. By arithmetic, the 500 quiet channels of `kestrel-long.toml` would then have booked the whole fleet, and every keeper would have declined to mirror the busy one.
- **A follower that asks again keeps its place.** Without that, the admission of a metered phone pushed an ordinary one into the mesh when that next replaced its read.
- **A core of 12 to 40 members stays in the mesh.** Without it `TestSleepersWhoseKeepersStallLeaveTheirMessagesToANewCrew` had a median wait of 5.4 s, against its bound of 5.
  The core costs the model of 500 phones 0.09 Mbit/s of mean upload, which is about 0.01 among 5,000.
- **The packer does not wait for the carrier's pool** while most members follow. With the core, the pool held messages for up to 0.4 s in one second of four. This alone took the p99 from 582 to 327 ms.

## What shortens a follower's wait?

These ran in a model of `peak-fed.toml` with a tenth of its phones and uplink, for 16 s, with no keeper killed.

| Change, by itself | p50, ms | p99, ms | Mean keeper, Mbit/s |
| --- | --- | --- | --- |
| With no core: as built | 131 | 354 | 35.5 |
| Parity for a failure of 0.05% in place of 0.4% | 141 | 342 | 39.1 |
| With the core: as built | 169 | 327 | 29.1 |
| The packer gathers for 50 ms in place of 100 | 161 | 307 | 30.9 |
| That, and the other seats forward every deposit at once | 156 | 258 | 31.0 |

More parity was not kept. The last row was, with 40 ms, for as long as the fleet has room. The likely cause of its gain: a follower keeps a session only with the seat that it watches, so a send often had to shake hands with the packer first.

A message goes from its author to the packer, to a mirror and to the follower, with a sync at three of those.
[A later entry](a-followers-wait.md) has those steps, and why the rival design, stripes from keepers, was not built.

## Should a nearly full mirror refuse a backlog?

A phone's first request to each mirror said that it had others to try, and a mirror over 75% of its budget then refused it ([the patch](patches/mirrors-refuse-choosy-readers.patch)).
Over 170 s of `peak-asleep.toml`, the line share's p10 / p50 went from 0.39 / 0.59 to 0.38 / 0.61. It was not kept.

## Results

All runs have seed 1 unless stated. The builds with mirrors also have [slices](slices.md), and all but the first have the single packer, so not all of the change is theirs.

| `peak-asleep.toml`, warm-up 30 s | Wait p99, ms | A look's median, s | Line share p10 / p50 | A phone's upload, Mbit/s | Small channels: confirm / wake p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before, 90 s | 2,990 | 8.4 | 0.04 / 0.06 | 0.45 | 218 / 261 |
| Mirrors, 90 s | 364 | 1.1 | 0.11 / 0.17 | 0.03 | 236 / 266 |
| The last build, with phones that serve, 90 s | 289 | | 0.39 / 0.49 | 0.05 | 230 / 303 |
| Mirrors, and a read beside the look, 300 s, seed 2 | 563 | | 0.24 / 0.50 | 0.08 | 263 / 293 |

The line shares of the runs of 90 s include the wakes at the end of the run, when all 1,500 sleepers wake at once. No supply could fill so many lines. Those of the run of 300 s are only of wakes during the load.
The first run had not settled 120 s after its load, and the next two kept every promise. The last was stopped without settling, so it was not judged.

| A tenth of `peak-fed.toml` | Wait p99, ms | Worst second, ms | A phone's upload, Mbit/s | Its packets a second |
| --- | --- | --- | --- | --- |
| Before | 364 | 541 | 1.40 | 247 |
| Followers | 1,012 | 1,180 | 0.11 | 41 |
| The next seat packs after 0.25 s, and mirrors leave a late seat after 0.15 s | 600 | 803 | 0.11 | 42 |
| And forwarding at once, with 40 ms | **489** | **623** | 0.12 | 49 |

**That p99 is still worse than the mesh's,** since the scenario kills the packer twice in 30 s and a crew's standby covers sooner. Most other seconds have 210 to 270 ms.

When all 21 keepers died for 14 s in that model, the followers had formed a mesh within 3 s. The worst second had a p99 of 4.0 s, and that of the fleet's return 2.2 s.

With 63 keepers of 70 Mbit/s and 1,000 phones, 57 became mirrors, and no keeper sent over 61 Mbit/s.

Real processes agree with the simulator. This run had 130 phones, 70% of them asleep, and 9 keepers of 40 Mbit/s, of which one was killed. All shared two busy cores. Both kept every promise.

| | Wait p50 / p99, ms | A phone's upload, Mbit/s | Keepers' mean / most, Mbit/s |
| --- | --- | --- | --- |
| Simulated | 150 / 278 | 0.119 | 6.65 / 24.2 |
| Real | 159 / 351 | 0.121 | 6.62 / 25.2 |
