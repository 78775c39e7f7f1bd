# History that one member refilled spread to its neighbours

- **Found by** a model that tested [our fix](../refilling-gaps.md), at b6981daf (`gaps/neighbours_refill_keeps_newest_messages`, `from_now/neighbours_refill_brings_no_history`). Both cases pass at 027ec258.
- **How it showed** (real). A neighbour that kept 1 MiB took the history in too, and trimmed its ten newest lines for it. One from now logged up to 1,869 of 3,001 lines from before its join.
- **Cause.** The store made a head of every bundle, also of one that the log already cited. Neighbours fetch every head. And room was checked when a gap was asked for, but not when it came.
- **Fix.** What the log is proven to follow becomes no head, and is not relayed. It is dropped if the room has run out. Neighbours with the same gap get an unasked answer, which the others ignore.
- **Test.** Seen to fail before: `TestARefillReachesNoNeighbourThatDoesNotWantIt`.
- **Cost,** by the code. A refill lists nothing, so it takes a round trip for each level of cites, and two more commits for every eight. The file `waived` has new kinds of entry.
- **Left.** A gap still becomes a head if nothing proves that the log cites it, as when an earlier version gave it up. That one bundle spreads.
