# Which small changes shorten a mass death and a mass return?

When half of a channel dies with its crew, or four in ten return at once, the members that were not hit wait for seconds. Six trial patches had cut that, on the seeds they were written for. We tried five again on fresh seeds, after format 5.

All figures are simulated, at 1,600 members and 300 messages a second, one run each. They are the worst second's p99 in ms and packets a second of the members that no fault hits, and the p99 catch-up of the others in s. No run broke a promise or refused a send.

| `peak-kill-half` | Seed 901 | Seed 902 |
| --- | --- | --- |
| Unchanged | 10,486 / 1,140 / 5.5 | 6,947 / 1,081 / 4.3 |
| **A: ping every silent neighbour when the stream stops** | 3,015 / 871 / 4.8 | 3,211 / 886 / 5.3, with C |
| A, and B: count a parent's silence from pieces | 3,211 / 851 / 4.8 | |
| A to E | 3,277 / 880 / 7.6 | |

| `peak-return` | Seed 901 | Seed 902 |
| --- | --- | --- |
| Unchanged | 5,505 / 1,587 / 9.6 | 2,032 / 1,195 / 31.9 |
| **C: neither list nor serve withheld messages** | 2,949 / 1,265 / 8.0 | 1,475 / 1,091 / 31.7, with A |
| A, C, and D: returning authors take turns | 1,606 / 1,133 / 8.4 | |
| C, and E: searches wait 10 s in a large stream | 4,719 / 1,234 / 8.1 | |
| C, D and E | 1,278 / 994 / 8.0 | |

`peak-steady` on seed 902 had 418 ms and 216 packets, and with A and C 426 and 211.

## What we took

**A.** A parent is judged by the bundles that it misses, so a stream that has stopped hides the dead until the next carrier sends into their links. The pause itself is the cheapest sign. It costs one ping for each link when a heavy stream ends.

**C.** A listing named what a cut-off author had written, and the author served it until the carrier answered. So everybody fetched some of it singly, and searched for the rest. A story with 40 members showed no gain (medians of 251 and 238 repairs a member), so its test only checks the rule.

## What we left

B, D and E are in [a patch](first-cures-for-failures.patch), against the trial forms of A and C.

- **B** gained nothing beside A here. Its earlier gain was with a standby that lives, which we did not run.
- **D** halves the wait again, but every author that was cut off would keep silent for up to a quarter of that time, to 30 s, even if it returns alone. A phone that wakes for ten seconds with a message in its outbox might never send it. It should wait only when the carrier says that many have returned.
- **E** was worse without D, slowed the catch-up after a mass death, and delays a report of a missing message.
- Answering with the pieces that one has was not tried again, since it acts on unsigned data.

The targets are 2,000 and 1,000 ms, and 600 packets. These cures missed all of them, and the catch-up of 32 s on seed 902 was not traced.
What came next is in [mass deaths](mass-deaths.md) and [crowds that return](crowds-that-return.md).
