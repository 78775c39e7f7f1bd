# Cite the last K messages, or all heads

**Problem.** SDS has each message name the last few IDs in its sender's log, and recommends two. The promise is
that B follows everything that its author had seen. The last K cover that only if all else in the log is their
ancestor, which fails once more than K messages are concurrent.

**Method.** Both rules were built in one model, `lab/sds` at commit 343490b (`go run ./lab/sds order`), and
removed afterwards. The lab's plan supplies people and traffic, and its judge gives the verdict. A broadcast
reaches every member in one hop, 10-20% of them miss it, and a gap is repaired by asking a random member. A message
is released only once all that it names has reached the app. So the rule for what to name is the only difference.
All figures are simulated, as ranges over seeds 1-3.

Share of deliveries that came before something that their author had seen:

| Messages/s, members | K = 2 | K = 10 | K = 50 | K = 200 | All heads | Heads cited, mean (most) |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 100 | 28-35% | 0 | 0 | 0 | 0 | 1.2 (4) |
| 30, 100 | 96-98% | 0.07-9% | 0 | 0 | 0 | 3.1 (11) |
| 300, 100 | 98% | 91% | 1.9-3.2% | 0 | 0 | 17 (46) |
| 300, 1,000 | 98% | 92-94% | 2.8-12% | 0 | 0 | 31 (65) |

A message that nobody names is also never missed. With K = 2, 0.2-0.5% of (message, member) pairs never arrived at
1 message/s, and about 4% at 300/s. One such loss puts every later delivery to that member out of order, which is why
the shares are so high, and why K = 10 at 30/s varies so much by seed.

**Choice.** All heads. It is the only rule that is right whatever the rate, and it was also the smallest of the rules
that showed no fault: 1.2 IDs against 10 in a quiet channel, and 31 against 200 in a busy one.

**What was not expected.** K = 200 showed no fault at all. It is enough while fewer than 200 messages are concurrent,
and the model has no partitions, pauses or returning authors, which is where thousands are. It costs 4.4 KB a message
in our encoding.

**What it leaves.** 31 heads are 680 bytes on a 60-byte message. All heads is exact but not small, and that is the
reason for carriers and bundles.

## A caution

Two cautions on the model of SDS here. It counts the order of arrival at the app, while SDS inserts a late message at its Lamport place, so its log
ends in causal order. And it has no outgoing buffer, though SDS rebroadcasts what is unacknowledged. How far that changes the share that never arrives was not measured.
