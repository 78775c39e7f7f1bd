# A web app could not ask for the verdict on a message that it had stored

**Found by** a tester.

**What happened.** After a ban, `POST /verdicts` refused every entry of the npm package, so a banned member's trimmed posts stayed on the screen.

**The cause.** The package dropped the field `under` from its entries.

**The fix.** It passes that on.

**Tests.** `TestWebEntriesHaveWhatAVerdictNeeds`, and `cases/browser/tab_can_judge_what_it_shows.py`.
