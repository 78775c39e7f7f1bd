# Summaries counted what the log had, and missed what it lacked

**Found by** testers, which were models, on real nodes.

**How it showed.** A member with the whole log was told of 60, 250 or 3,001 new messages, or of 9 after 24 concurrent answers. Others were told of none, and of no mention, when new messages had been written offline, or when they had skipped or joined from now.

**The cause.** A keeper took 16 landmarks and one height for the member's log. It left out the member's own landmarks, took one that it lacked for an empty log, gave up its walk after 800 steps, and ignored everything under a skip's height.

**The fix.** The keeper counts only what is higher than all that the member has, and lists the rest for the member to check. See [the design](../checked-counts.md).

**The test.** `TestACheckedCountIsExactWhateverTheTwoLogs` draws pairs of logs, and `internal/proto/keeper/summary_test.go` has the stories. The drawn seeds judge each summary: 15 of 200 fresh seeds failed that check on the old code. `cases/previews` has the real cases.

**The cost.** A second round trip when new messages are low, and about 23 bytes for each low ID that new messages cite. The design has the measurements.
