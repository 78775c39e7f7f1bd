# SkipBehind dropped the messages of a member that was far under its limit

**Found by** testers, which were models, on real nodes.

**How it showed.** A member with a limit of 300 was 95 messages behind, skipped, and never got about 40 of them. It took no fault: it was enough that he had written the last 250 messages, had answered a message that was written offline, or had one message that the keepers lacked.

**The cause.** The node acted on the count of a summary, which was a keeper's guess from a few landmarks, and could be the whole history.

**The fix.** The estimate only decides whether to look. The node then has the messages counted that are higher than all that it has, from the end of the keeper's log backwards. It drops each part of that count which its own log reaches meanwhile, and abandons the skip if too few are left. [The design](../checked-counts.md) has the form for older keepers.

**The test.** `TestSkipBehindGoesByWhatTheLogLacks`, of whose three logs the one with an unkept message fails without the fix. The drawn seeds judge each automatic skip: 8 of 200 fresh seeds failed that check on the old code. `cases/previews` has the three real cases, and `cases/upgrade/counts_beside_old_nodes.py` the mixed ones.

**The cost.** One more round trip for each 2,048 messages of the limit, in which the keeper reads them.
