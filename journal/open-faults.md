# Which faults are still open, and how are they reproduced?

Late delivery, receipts and recovery cured the cases that they were built for. Fresh seeds and an [independent check](independent-check-3.md) then found these.
All seeds are simulated, and replay exactly only on the commit named.

## Drawn seeds

At 5f2259e, 2 of 10,000 fresh seeds failed (700000 on), and 2 of 2,000 with carriers off (720000 on). An earlier batch of 2,000, at f70ce12, had one failure, and
a later one of 3,000, at 7ae59e7, had two. One of those was a crash, which is fixed: a carrier looked up its standby by an address that had changed.
After that fix, 4,000 more had none.
The 4,000 seeds before that had none, which made us think too early that the work was done.

| Seed | What happens | Cause, as far as it was traced |
| --- | --- | --- |
| 701979 | A member from now gets one message, marked late, and never the four before it | Their author had been rolled back to an empty copy, wrote five messages at heights that the start's cut covers, and vanished. Only the fifth is cited, and by another author, so its run is not followed. Following every run would fetch up to 256 old messages for each answer to history. |
| 703918 | 55 messages stay unconfirmed, parked at the other two members | Their author took its start from a newcomer that then vanished. It seems to cite IDs of that start, which nobody holds. A member from now should probably cite only what a second neighbour has too. |
| 601647, at f70ce12 | A gap is given up, and one ancestor is never fetched | A member that was working through its own gaps had got that ancestor 14 s before. A search by range is true only for its moment. |
| 721246, no carriers | 17 messages are given up while a connected member held them | Not traced. It looks like the one above. |
| 720395, no carriers | One message stays unconfirmed | Not traced |
| 730295, at 7ae59e7 | After a full disk, a kill and two rotten bytes, the app's position is stale | Not traced. Damage may do that, but the judge expected no cut of the log here. |
| 810250 | A lone survivor's own messages stay out of its log | It holds them for a carrier. The hold went from 10 minutes to 5, which only fits the time that the test allows. |

## Longer runs

`forgetful.toml` overruns the record of trimmed IDs, which no drawn seed does. 4 seeds of 8 still have 1 to 136 [false reports of a gap](late-delivery.md#false-gaps-under-the-horizon).
On 4 seeds of 8 a returning author's messages also took 17 to 66 s to be confirmed, against a target of 15. That was not traced.

## Slower than ee477e0

| Run | Now | ee477e0 | Note |
| --- | --- | --- | --- |
| `large.toml`, seeds 81 to 88 | 4 of 8 refuse sends | None of 7, and 1.6-3.5 s | Once behind, members fetch the stream as history: eight times the history bytes on seed 81. Taking back the last changes to the election, to ties and to the window each changed only which seeds fail. |
| Catch-up of 6 members of 12, median of 30 seeds | 6.7 s | 5.4 s | It rose by steps over several commits |

[performance.md](../docs/performance.md) has the peak at 20,000, which sends fewer packets but waits longer on the one seed that both commits ran. Most changes to spreading were measured
at 2,000 members or fewer, and the full size only at the end. So nothing says which of them costs that time.
