# Under a full quota, brief wakers never confirmed a message that all held

- **Found by** `skein-lab fuzz --brief`, at 00d65edb.
- **How it showed** (simulated). Five seeds ended with full outboxes and equal logs.
- **Cause.** Fewer than three receipts do after 10 s, which counted only while a holder was linked. And a holder that had trimmed the message never linked.
- **Fix.** While keepers refuse, each stay with any link counts, and is stored at the sleep. One receipt is still needed. A trimmed head is a need.
- **Test.** Seen to fail before: seeds 51000031, 52000062, 52000117 and 52001410.
- **Cost,** by the code. Such a message is more often confirmed with one receipt.
