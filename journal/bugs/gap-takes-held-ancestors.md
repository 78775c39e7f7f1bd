# A gap took ancestors that a connected member held

- **Found by** drawn seeds 12300689 with `--overrun` and 12117058 with no carriers, traced by a model. It was shown only in the simulator.
- **How it showed.** Several members with limits of 3 to 27 KB catch up at once. One gave up an ID that nobody holds, and went without 28 of its ancestors that another had just delivered. The gap was reported.
- **A wrong guess.** We first took it that those had passed through the other's small log too fast to be offered, and wrote a story from that. A dump of the members' states showed that the member had all 28 parked itself.
- **Cause.** They waited behind lower IDs that were missing, since at their last search they had seemed never to have spread. Each missing ID is searched for again at its own time. So once the neighbours had given them up, the member gave up height 293 at 187 s, and heights 50 to 240 only from 193 s on.
  What it delivered first was trimmed at once, and its own cut then covered the lower messages of that author. It took them for history that it had had.
- **Fix.** Before settings give up a gap, the missing IDs under it are searched for again, and all are decided from the lowest. The gap waits 30 s at most for that, and not at all if the parking buffer is full.
- **The story's fault was real too.** A head is offered only once it has stood still, so an ancestor that a distant member got in the last 3 s of the search was never fetched. A member now takes such offers for 7.5 s after a give-up. What they bring comes marked late.
- **Rejected.** Putting off the skipping of the borrowed cut for those seconds, so that all the ancestors of such a head come too. In a large channel some old cite would always be open, and the member would never get past its gap.
- **Tests.** `TestMissingIDIsSearchedForAgainBeforeAHigherOneIsGivenUp` and `TestGapTakesNoAncestorThatAConnectedMemberHasJustFetched` each fail without their fix. The seed replays only at a9a3a11 to ccc9f58. There it passes with the first fix alone, switched on at 180 s. `TestSeedInWhichGapsWereGivenUpOutOfTurn` runs it.
- **Cost.** At a member with a missing message, a give-up above it takes one short search longer, about 4 s.
- **Left.** If the lower ID stays missing, what is parked behind it can still come late, or be listed as unverified. And a head that is offered after the give-up may come without its own ancestors. The gap stands for both.
