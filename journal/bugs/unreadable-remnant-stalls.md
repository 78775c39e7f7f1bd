# A remnant that cannot be read stalled its member and a neighbour, with no report

- **Found by** a model reading the code. The neighbour's stall was shown in the simulator. A model acting as tester found the member's own on real nodes.
- **How it showed.** After damage, a member's remnant has the only copy of most of the history, and its reads begin to fail. A neighbour that returns gives up the damaged message. 30 minutes later it has read none of the 40 that follow, and calls nothing missing. The holder's `Status.DiskError` is nil.
  If the remnant reads, the neighbour gets all 40.
  On real nodes, a neighbour brings back all 41 messages, and the member is synced with no disk error. Yet each send is refused, in 4 of 4 runs.
- **Cause,** from the code. `Serves` is true after a failed read, so that no search takes that for a missing message. For a log, the fault is noted, and the file is written off after five minutes. `readRemnant` notes nothing, so the claim stands for good, and a search with a neighbour's claim neither ends nor counts as hindered.
  `takeRemnants` also sets `refilling` after any error, and a recovery waits for that.
- **Fix.** A failed read of a remnant is a fault like a log's. It shows in `DiskError`, and after five minutes the file is written off: what cannot be read counts as damaged, and is missing if nobody else has it.
- **Tests.** `TestRemnantThatNeverReadsIsInTheEndReported` and `TestRemnantThatNeverReadsDoesNotKeepItsMemberFromSending`, which fail without the fix. The case `disk_damage/unreadable_remnant_allows_sends_or_is_shown` passes (real).
- **Cost.** Sends are still refused for those five minutes, since the unread part may hold messages of the member's own. As with any failed read, nothing is trimmed or given up meanwhile.
