# Acknowledge by Bloom filter, or by exact summary

**Problem.** SDS puts a Bloom filter of received IDs in every message, and lets an author stop resending once its
message has shown up in several. A false hit then ends the retransmission of a message that nobody has.

**Method.** `go run ./lab/sds bloom` at commit 343490b, removed afterwards. An author has 100,000 messages that reached
nobody. It hears filters from members that each hold the channel's latest messages, less a random 1%, and two hits
are an acknowledgement. Filters have the best size and number of hashes for their capacity. "Salted" gives each filter
its own hash functions, which the specification does not do. All figures are simulated, from one run.

Share of those messages that were falsely acknowledged, after hearing 2, 30 and 300 filters:

| Capacity, error rate | IDs held | Bytes | Same hashes | Salted |
| --- | --- | --- | --- | --- |
| 1,000, 1% | 1,000 | 1,199 | 1.0%, 1.3%, 2.5% | 0.009%, 3.5%, 78% |
| 1,000, 0.1% | 1,000 | 1,798 | 0.07%, 0.11%, 0.26% | 0, 0.03%, 3.3% |
| 10,000, 0.1% | 10,000 | 17,972 | 0.10%, 0.10%, 0.12% | 0.001%, 0.05%, 3.3% |
| 10,000, 0.0001% | 10,000 | 35,944 | 0.001% throughout | 0 |
| 10,000, 0.1%, not rolled over | 30,000 | 17,972 | 25%, 27%, 27% | 6.7%, 99.9%, 100% |

300 filters are one second of the busiest channel, and a capacity of 1,000 reaches back three seconds of it.

Skein's summary is its sender's heads: 18 bytes, and 22 a head at heights up to 16,383. That is 40 bytes with one head
and 700 with the 31 heads of the worst channel [without carriers](last-k-or-all-heads.md). It covers the whole history.
A receipt names one full ID, so a false one needs a collision in 160 bits.

**Choice.** Exact summaries and receipts. They are 30 to 900 times smaller in a quiet channel, and have no error rate.

**What failed.** Asking for two hits buys nothing. Members hold nearly the same IDs, so their filters have nearly the
same bits, and a false hit in one is a false hit in all: 0.10% after two filters of error rate 0.1%, where independent
filters would give 0.0001%. Salting looked like the cure and is worse in a busy channel, because each filter is then a new
draw and the author hears hundreds a second.

## A caution

SDS only permits the rule tested here. Its required acknowledgement, being named in a causal history, is exact.
