# Does a channel that is short of CPU settle once the load ends?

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

**This is still open,** and the gain of the bold row is not confirmed. With searches nearly switched off, a shorter run at 4 ms settled in about 70 s.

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
