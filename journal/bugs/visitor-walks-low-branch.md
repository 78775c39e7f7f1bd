# A visitor fetched a backlog at one message a round trip

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** 200 messages lay under the start of a member from now. Five cold syncs of 10 s each failed at a round trip of 100 ms (real, 3 of 3 runs).
- **Cause.** A visit lists nothing under the start, since most of that is skipped history. So it named one parent at a time, and what was parked was lost at each stop.
- **Fix.** A fetch may ask for the ancestors of what it names, eight times as many in each pass. The visitor takes only those that the walk would have reached. A deeper span would have brought the skipped history too. With keepers that send none, it links after six passes.
- **Tests.** `TestAClientFetchesALowBranchInFewRoundTrips` fails without the fix. `from_now/low_branch_arrives_through_keepers` passes, with a sync of 0.4 s (real).
- **Cost.** Two fields at the end of a fetch, which older keepers ignore. The last page may bring up to 128 KB in vain.
