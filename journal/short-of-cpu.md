# Does a channel that is short of CPU settle once the load ends?

Yes, since [the last section](#the-cure-a-node-that-knows-that-it-is-late). Two attempts failed first.

Twice, 40 real nodes on a saturated machine had not settled 150 s after the load. Their test network also ran seconds late, so that proved no fault.

| 40 real processes on one core, 300 messages a second, one run each | Settled after |
| --- | --- |
| `scenarios/short-of-cpu.toml`, before any change: delay, NAT, kills and outages | 40 s |
| `cases/load/short_of_cpu_never_settles.py`, after the changes below: loss and kills | 23 s |

So we did not reproduce it on real nodes, and have not seen that case fail.

The simulator does collapse when `phone.packet` charges 3 ms a packet, thirty times the real cost. At 2 ms it settles in 73 s. Round trips grow to seconds, late bundles are taken for gaps, and each member sends some 500 search frames a second.

| Simulated, 3 ms a packet, seeds 1-4 | Settled within 150 s |
| --- | --- |
| At first | None |
| Lost: at most three searches while gaps are being filled | Tried at 4 ms on one seed, with no fewer search frames |
| **In a jam, repeat a search ever more rarely, and begin none for 40 s while other gaps are being filled** | Three, after 125-139 s |
| Lost: also mend the crew less often | Two |
| The bold row, with the other changes of that day | None |

**This left it open,** and the gain of the bold row is not confirmed. With searches nearly switched off, a shorter run at 4 ms settled in about 70 s.

A search that has spread still crosses every link, and so does each claim. A budget on those frames would end the storm, but a search could then end before it had crossed the channel, and report a held message as missing.
Authors that give up on the crew also publish their backlogs together, and start the jam again.

## A second attempt

Counting packets by kind shows that no one kind is the cause. Of about 150 a second from each member, 30 carry bundles, 30 to 110 are searches, and the rest are pings, echoes, summaries and walks.
The carrier is worst off, since all hand-overs and most pings end there. It publishes one bundle in two to four seconds, and changes about 20 times.

| Simulated, 3 ms a packet, seed 1 | Pairs lacking after 150 s |
| --- | --- |
| Unchanged | 73,000 |
| Oracle: no searches | 105,000 |
| In a jam, no prompt echoes and few walks; search frames wait for a shared packet | 45,000 |
| The first two, and a search spreads only after 30 s | 24,500 |
| The first two, and the oracle | None, but only just |
| That, and fewer pings and summaries | None, after 140 s. Seed 2 lacks 16,000. |

None was kept, since not even the oracle settles every seed. A cure would have to bound the packets that a node is sent, as the scheduler bounds the bytes that it sends.

**Why a jammed node keeps sending.** Its limits are in bytes, and the controller takes back a cut that does not shorten the delay, which is the case when receivers lack CPU.
With 40 members flooding 300 messages a second at 0.7 ms a packet, offers in place of pushes on jammed links, longer waits for shared packets and fewer echoes took the p99 from 6.5 to 5.0 s in one run.
The packets stayed at 720 a second, since requests and answers took the place of pushes. We did not keep that either.

## The cure: a node that knows that it is late

[54,400 real phones](real-machines-with-keepers.md) then collapsed, and so did 600 in one process within seconds. Both attempts above had taken their signal from round trips.
That signal fades just when it is needed: a link forgets its least round trip after 20 s, a new link never knew it, and a sample that leaps is doubted for a second.
It also cannot tell a slow processor from a full line, so every rule on it had to be mild.

The socket knows better. The driver asks it how long one packet in 16 has waited. A node *lags* once two samples in a row are over 150 ms. They must be 50 ms apart, so that a pause counts once.
We first meant to time the node's timers. But one slow process with a full socket runs those promptly, so that was dropped on paper.

No one rule is the cure, which is why the oracles above failed. Each row switches one off, and leaves the others on.

| `short-of-cpu.toml`, simulated, fresh seeds 21-24 | Settled after the load, s | Mean |
| --- | --- | --- |
| **All rules** | 59, 64, 72, 60 | **64** |
| But for: it calls no election, and reviews no crew | 95, 69, 89, 92 | 86 |
| One copy of a hand-over, to the carrier alone | 78, 69, 77, 93 | 79 |
| It waits 2 minutes before it publishes alone | 71, 65, 96, 74 | 77 |
| One step of a walk in 4 s, and no prompt echoes | 64, 90, 75, 68 | 74 |
| Timeouts include the lag, and its links count as jammed | 65, 78, 65, 87 | 74 |
| Rarer pings, and no roll call | 69, 76, 86, 61 | 73 |
| Rarer summaries and orders | 78, 92, 68, 62 | 75 |
| Searches wait 40 s, and have an eighth of their budget | 69, 83, 66, 61 | 70 |
| History is fetched in order, and seldom offered | 57, 57, 78, 62 | 64 |
| A member that is behind leaves the stream at once | 54, 58, 65, 65 | 61 |

Four seeds cannot show a difference of under about 10 s. The last two rules gain nothing among 40 members. They were made for crowds of real nodes, where we did not try them alone.
Seeds 1 to 8, which we tuned on, settle after 56 to 138 s. One more fault showed there: a slow carrier took its channel for calm, since few hand-overs got through, and published a full pool one message at a time.
That is by inference from a log that grew by 950 heights.

**A carrier that lags asks for one copy** of each hand-over, for 30 s. That came later: authors with CPU to spare write to it by letter, and so saw no jam. It took the four seeds above to 58, 56, 62 and 61 s, and the worst tuning seed from 138 to 65.
With 160 phones at 1 ms a packet whose keepers stall, six seeds had a p99 of 5.8 to 18.2 s without it, and 4.6 to 7.6 with it.

**Real, one run:** 500 phones with no keepers, on 8 cores that were 96% busy, had everything about 16 s after 20 s at 300 messages a second. The median wait was 5.9 s.

**With CPU to spare** `thin`, `return` and `blackout` give the same waits and traffic as before (seed 41101).
A line that is overloaded outside the node is another matter, since packets do not wait at the socket then. A model acting as tester saw two such channels take 240 and 340 s to drain (real).

Channels with keepers had [further causes](sleepers-in-a-jam.md).
