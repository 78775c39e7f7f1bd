# How do phones get through the death and the return of their whole fleet?

Figures are simulated, unless they say otherwise. Each is the worst second's p99 wait, among phones that no fault hits, in `scenarios/peak-asleep-outage.toml`. The target is 2 s.
Only about three such messages are sent in a second, so one slow author can set that figure, and differences of under a third mean little. [The manual](../docs/outages.md) has the rules.

## The result

| Run, in s | At the death | At the return | 2 s after the return, target 0.7 |
| --- | --- | --- | --- |
| Before, seed 1 | 5.1 | 25.2 | 24.6 |
| Seed 101 | 2.7 | 1.0 | 0.8 |
| Seed 102 | 2.2 | 1.2 | 0.5 |
| Seed 103 | 2.2 | 0.9 | 0.5 |
| Seed 104 | 2.1 | 2.0 | 2.0 |
| Seed 105 | 2.8 | 1.0 | 0.7 |

These runs settled, kept every promise, and met the scenario's other targets. **The 2 s at the death is missed on every seed.** They include other changes of the same day to reads and mirrors.
Seeds 101 and 102 lack the last two fixes, which are the limit to restarts and the shorter silence before the look. Seed 103 lacks the second.

| Other outages, one run each, cut before they settled | At the death | At the return |
| --- | --- | --- |
| 10 s | 1.1 | 1.0 |
| 90 s, on an earlier build | 1.9 | 1.0 |
| Each keeper returns by itself after 10 to 35 s, on an earlier build | 2.4 | 2.2, when two seats joined the first |
| Two of three keepers, 450 phones: before, and after | 1.8, 1.7 | 3.9, 0.6 |

On **real** nodes, with 48 phones and seven keepers on four busy cores, the longest wait of any message was 5.3 s at the death and 0.9 s at the return before. It is now 1.7 and 0.9 s (one run each). That fleet is too small to show the trouble at the return.

## The return

A tester had found three ways in which phones gave up the mesh. We replaced them by one rule, and took that for the cure, since it took the small form of 450 phones from 6.8 to 1.7 s. At full size it did little.

| Seed 1, full size | At the return |
| --- | --- |
| Before | 22.5 |
| The phone keeps its mesh until the feed delivers | 16.8 |
| That, and looks from the outage are left to the mesh | 2.6 |
| That, and instead the seats pack nothing while they are behind | 2.3 |
| All three | **1.0** |

The traces showed why. About 200 phones read from the seats for looks that nobody waited for. The seats packed deposits 300 heights under the stream, and those bundles could be had only from the same full seats.
The tester's guess was right too: a seat was the carrier while 130 heights behind. A seat that trails now says that it abstains, which keeps it out of the crew. On seed 2, that took the seconds after the return from 0.8, 0.7, 0.7 and 0.7 to 0.4, 0.3, 0.4 and 0.2, and left one of 0.9 later.

We guessed wrong twice.

- **"The feed delivers once it brings a bundle first."** In a small or fast mesh it never does, and phones stayed linked for good. A read now proves itself by keeping up for a second.
- **"A seat that lacks much is behind the stream."** It may lack only an outbox. That was [a bug of its own](bugs/seats-stopped-packing-for-a-returning-author.md).

## Where the time went at the death

These are the times by which half, and 99%, of the phones had got so far, in s. The probe sampled every 0.25 s before, and every 0.1 s after.

| Step | Before | After |
| --- | --- | --- |
| Has asked the seats | 2.0 | 0.4 |
| Has left its keepers | 2.3, 3.0 | 0.7, 0.9 |
| Has a link | 2.8, 4.0 | 0.9, 1.7 |
| Knows the new carrier | 4.0, 4.8 | 1.0, 1.5 |
| Its log is five heights further | 4.5, 6.0 | 2.1, 2.8 |

The phones were waiting, and nothing was short. We added the changes one by one, on seed 1 of the small form. None was taken out alone afterwards.

| Added | At the death |
| --- | --- |
| Before | 8.9 |
| The rule for the return, which changes the run before the death too | 5.3 |
| Ask the seats as soon as the stream stops beating | 7.7 |
| Tell the mesh that the channel is busy. Authors had been publishing alone, and the logs had a dozen heads. | 5.2 |
| The core elects at once | 4.1 |
| Dial the whole roster | 3.6 |
| A follower's messages are not "returning". The carrier spreads those over 3 s. | 3.3 |
| Link after complete silence, without waiting for the sessions' 1 s | 2.9 |
| Take a new roster though the dead carrier's last bundles still come, and ask the introducer again after 0.3 s | **2.4** |

| Tried at full size, and not kept; seeds 1, 2 and 3 | At the death |
| --- | --- |
| As above | 2.2, 1.9, 2.6 |
| A phone that carries supplies no stripes to children | 2.0, 1.9, 2.6 |
| The new carrier floods whole bundles at first | 1.7, 2.0, 2.4 |
| Each request to the introducer goes twice; seeds 1 and 3 | 1.8, 2.5, and the first links came no sooner |

Each was a line or two, and the gains are within the noise.

**The simulator missed one fault.** The look first needed 0.3 s with no packet at all. On real nodes, whose round trip is near zero, a late packet often left less, and one phone in eight then took the slow way. With 0.1 s, the longest wait fell from 3.1 to 1.6 s (real).

**False alarms.** With radio outages of 300 ms on average, the p99 wait went from 1.29 to 1.47 s, since phones that had linked stayed for some seconds. They now go back at once, which gives 1.37 s.
With the rate tripled in the small form, no sample showed a phone that had lost two seats. Its p99 was 2.5 s without these changes and 3.0 s with them, on one seed, and we did not trace that.

## What stands in the way

**At the death,** the silence takes 0.7 s, and the slowest authors need until 1.5 s for their first link. On seed 101 the one late message reached its first reader after 1.9 s.
The first bundles then take 0.5 to 1 s to reach everybody. The carrier is one of about four public members of the core, so the whole crowd dials it. It sent about 1 MB/s of its 1.25, with 100 to 580 ms of stripes queued, while the relays were still finding each other.
A shorter silence would raise the false alarms. The way to 2 s is probably a carrier that is spared the crowd, or links that stand ready, which every follower would pay for all day.

**At the return,** on seed 104 a seat still became the carrier while it was over 100 heights behind, and most phones waited at a gap for 1.5 s. The phone that carried had not named it. A roster of the first term, probably from before the outage, had displaced the phone's as the senior one.
We found that too late to confirm a fix. On the other seeds, the worst second is about when a seat takes over. In two traced runs most phones then waited at a gap for up to a second, probably for the side heads that only that seat had.
