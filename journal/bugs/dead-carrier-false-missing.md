# After a carrier died, members that had every message reported one missing

- **Found by** a model acting as tester. The fix that keeps a vanished neighbour's heads had caused it.
- **How it showed.** Seven members called `Sync` during a stream, and the carrier died behind a slow uplink. The others got all 1,400 messages, listed an ID as missing for good, and failed every `Sync` (real).
- **Cause.** The carrier had named a packed bundle that never got out. Its messages came in other bundles, so that ID never did.
- **Fix.** An answer marks its highest packed heads, and names up to six of their last messages. While the link lasts the heads are waited for, and after it those messages.
- **Rejected.** Naming every message of such bundles: in a fast stream the pages of an answer would never end.
- **Tests.** `TestADeadCarriersLastBundleIsNotMissing`, `TestAPackedHeadWhoseHolderHasGoneIsOwedAsItsLastMessages`; case `gaps/dead_batcher_leaves_nothing_missing`.
- **Cost.** Up to 150 bytes and six reads of the log for an answer. If a neighbour goes during a round, `Sync` can end without a message that only its unsent bundles held, that none of the six follows, and whose author does not answer. That author still has it unconfirmed.

## A second cause

A redraw failed the same test, and so did 4 of 16 further sets of four seeds. An answer marked packed heads only while it had room for their messages. With three such heads, two used up
the six places, and the third passed for a message that had to come. Now every packed head is marked, and the places go to each in turn. 26 sets pass, and `TestEveryPackedHeadIsMarkedHoweverManyMessagesTheyEndWith` pins it.
An answer now reads up to 28 heads from the log.
