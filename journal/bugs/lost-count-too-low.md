# After a power loss, lost messages were counted short or not at all

- **Found by** a model, by reading. The second form turned up when a model wrote the test for the first.
- **How it showed.** Ten saved messages, a power loss, and then both files of the outbox gone: `OutboxLost` was 1. With only their entries zeroed it was 0, and no recovery began (both simulated).
- **Cause.** `ID.sent` gives the count, and was not synced. And the outbox's mark is one commit old after a power loss, so damage to that commit's entries passed for a torn write.
- **Fix.** A member with no neighbour syncs the note after the outbox, and before `Send` returns. A message that the note names and no file holds counts as lost, even if the outbox looks whole.
- **Test.** `TestLostMessagesAreCountedAfterAPowerLoss`, which fails in both forms without the fix.
- **Cost.** A commit that saves a message offline takes one more sync.
- **A member with a link** at first did not sync the note, and a link that has just died still counts. Now [every commit that saves a message does](../notes-are-synced.md).
  `TestMessagesSavedOnADeadLinkAreCountedAfterAPowerLoss` fails without that. The first two rows below are why it took three tries.

| Tried or thought through | Result |
| --- | --- |
| Sync the note for every send | Built, and it counts exactly. Every message then waits for three syncs in place of two. That moves all simulated timings, and in `TestWeakUplinksRelayLessAndDelayNobody` one phone then sent 400,630 bit/s, over its bound of 400,000. |
| The same, a second time | That miss was a new draw: of the seed offsets 0 to 19, six fail with the sync and six without. The sync runs outside the node's mutex. But `TestOldCiteCostsAMemberFromNowOneFetch` then fails, on [an older fault](clone-before-upgrade-reorders.md) whose stall came in 8 of 24 draws with the sync and in 2 without. That is no mere bound on speed, so it must be cured first. `TestWaitIsTheSumOfDelaysSyncsAndChecks` must count three syncs. The cost, simulated once with seed 311: the p99 goes from 101 to 110 ms in `pair`, and from 1,073 to 1,647 ms in `slow-disk`. |
| Sync it beside the outbox | Not built. A crash could leave a note of a message that was never saved, which nothing tells from a loss. |
| Publish at once, and only have `Send` wait for the note | Not built. It delays no reader, but splits "saved" into two states. |
