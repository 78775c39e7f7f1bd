# Repair by timed rebroadcast (SDS-R), or by asking a neighbour

**Problem.** Under causal order a gap holds up all that follows it, so the time to repair is the wait. SDS-R repairs
by broadcast: a member waits a random 30-120 s and asks the whole channel, and a holder sends the message to the whole
channel again. The waits keep many from doing so at once.

**Method.** `go run ./lab/sds repair` and `storm` at commit 343490b, removed afterwards. The model favours SDS-R. A
broadcast takes one hop at no cost in bandwidth, requests go out the moment they are due and are repeated, the author
is always there to answer at once, and messages cite all heads. The second row shortens its timers, to see whether they
are the only trouble. The third asks one random member, and another after 150 ms. The last is the product at commit
2bf8d9e under `skein-lab sim`, on the same scenario files (`go run ./lab/sds files DIR`), with real hops, syncs and
signature checks. All figures are simulated, as ranges over seeds 1-3. A copy is one packet to one member.

100 members that lose 10-20% of packets:

| | Wait at 1/s, p50 / p99 | Wait at 30/s, p50 / p99 | Copies per loss | Requests per loss |
| --- | --- | --- | --- | --- |
| SDS-R, 30-120 s | 28-29 s / 97-119 s | 46-47 s / 139-159 s | 22-23 | 8-10 |
| SDS-R, 0.1-1 s | 48-52 ms / 3.6-4.7 s | 124-141 ms / 559-580 ms | 32-37 | 11-12 |
| Ask a neighbour | 48-53 ms / 4.5-6.8 s | 123-154 ms / 762-795 ms | 1.2 | 1.6 |
| Skein | 114-122 ms / 223-274 ms | 172-184 ms / 290-375 ms | not comparable | not comparable |

Skein spreads by gossip, with spare copies, so it has no single first broadcast to count losses against.

2,000 members with no other loss, of whom some are kept from one message for 5 s. Times and copies count from then:

| | 500 lose it: p99 to catch up | Copies each | 2 lose it: slower of the two | Copies each |
| --- | --- | --- | --- | --- |
| SDS-R, 30-120 s | 25-28 s | 4-8 | 38-92 s | 1,000-2,000 |
| SDS-R, 0.1-1 s | 0.06-0.13 s | 84-112 | 0.09-0.43 s | 6,000-8,000 |
| Ask a neighbour | 0.29-0.36 s | 1.0 | 0.09-0.11 s | 1.0 |
| Skein | 0.30 s | 1.6-2.0 | 0.06-0.29 s | 1-2 |

**Choice.** Ask a neighbour. Its cost follows the number of members that lost the message. A rebroadcast's follows the
size of the channel, and at 15% loss every message needs several, since each one is lost by 15% again.

**Where SDS-R wins.** With short timers it is the quickest of all when many lose the same message, because one request
serves everybody. It pays 30 to 100 times the copies for that, as answers cross before they can suppress each other.

**What was not expected.** Asking a neighbour did nothing for the p99 of a quiet channel. A gap shows only when a later
message names it, and at one message a second that takes seconds. The cure is not faster repair but spare copies, and
neighbours that compare heads after a lull. Skein has both, which is the difference between the last two rows.

**A first attempt that measured nothing.** At one message a second, one seed sent nothing during the 5 s, and copies sent
into the blackhole were counted as repair. The storm now runs at 5 a second, and counts from the fault's end as the report does.
