# A gap can take ancestors that a neighbour holds for a moment (open)

- **Found by** drawn seeds 12300689 with `--overrun` and 12117058 with no carriers, traced by a model. It was shown only in the simulator.
- **How it shows.** Several members with limits of 3 to 27 KB catch up at once. One gives up an ID that nobody holds, and goes without ancestors of it that another has parked, or delivers and trims about then. The gap is reported.
- **Cause.** Nobody knows what a lost ID cites. Members [offer their heads](bug-parked-ancestors-not-offered.md) during a search, but only those that stand still, so what passes through a small log can be missed.
- **State.** No fix has been tried.
- **Test.** `TestGapTakesNoAncestorThatAConnectedMemberHasJustFetched`, which is expected to fail. A member that is no neighbour fetches an ancestor in the last 3 s or so of the search, and the reader never gets it. One that fetched it 5 s before the end was in time.
  That story was written from the cause above, and not from a trace. It replaces a run of the seed, which took 130 s: `skein-lab fuzz --seed 12300689 --overrun` loses 28 messages at a9a3a11.

Two more seeds with no carriers failed once each, and no longer replay. Neither was fixed.

| Seed | What happened |
| --- | --- |
| 12122461 | Settings gave up a gap while a lower ID was only missing. A parked ancestor came after the app's `GiveUp`, marked late. |
| 12121544 | The only neighbour of a member from now restarted every 1.4 s. The start was taken at the last meeting, so what that neighbour had written since the first was skipped. |
