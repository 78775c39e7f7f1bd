# A start borrowed from an older node skipped the first moments after the join

- **Found by** a model acting as tester, at 00d65edb (`cases/upgrade/format5_from_now_skips_first_seconds.py`).
- **How it showed** (real). The joiner had no signal for half a second, and then met a node of bd7c819. It lacked 9 of the 10 messages written meanwhile.
- **Cause.** Such a node can only give its cut at the meeting, which stood in for the join if it came within 2 s.
- **Fix.** The start lies under the 512 latest IDs that come with that cut, which reach back over 1.5 s at the peak rate. A later meeting skips nothing, as before.
- **Test.** Seen to fail before: `TestAStartFromAnOlderNodeLeavesOutItsLatestMessages`.
- **Cost,** by the code. Beside older nodes, a member from now gets about 512 older messages.
- **My first version** also went under that node's floor, so the joiner waited 32-34 s for trimmed history (`format5_from_now_stalls_at_older_node`, found by a model that tested it).
- **Left.** What the older node has itself skipped or trimmed in those 1.5 s is skipped.
