# The last holders deleted history while a member fetched it back

- **Found by** a model acting as tester (`leaving/waits_for_refill_of_a_gap`).
- **How it showed** (real). Two leavers deleted the only copies of 578 to 596 of 601 confirmed lines, in 5 of 5 runs.
- **Cause.** The member said that it did not want any skipped history but its present gaps, so it counted as served after one stretch.
- **Fix.** It answers a leaver only once each neighbour has said that it lacks the gaps which it wants back.
- **Test.** The case, which now ends with all 601 lines. `TestALeaverStaysForARefill` also passes without the fix, so it does not show the bug.
- **Cost,** by the code. A leaver waits for the whole refill, also for one from another neighbour.
