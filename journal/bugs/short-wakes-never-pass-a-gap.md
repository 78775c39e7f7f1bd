# A phone that was online for under 35 s at a time never passed a gap

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** After seven wakes or runs of 25 s the phone had none of seven new messages, and reported nothing (real).
- **Cause.** Each first link began the wait again, and a restart forgot it.
- **Fix.** The time for which a search has stood adds up, while the member has a link. The settings keep it for the 64 lowest gaps. A claim sets it back to zero, and the last search must still cross the channel. So a holder that is away once, for under 27 s, is still found.
- **A gap that moves.** Parked bundles do not outlast a restart, so where the others keep trimming, each run meets another ID. The member therefore also adds up its time at trimmed gaps of any ID. Once that is 27 s, the next run waits only for a search to cross the channel.
- **Not built.** Keeping the deadline and searching once more, as the tester tried, counts time asleep. Two glimpses of a channel would then give up what an always-on member holds.
- **Tests.** `TestShortWakesAddUpToTheWholeWaitAndNoLess`, `TestShortRunsAddUpEvenIfTheGapHasMovedUpEachTime`, `TestWaitBeginsAnewOnceAHolderHasBeenSeen`, `TestPhoneThatIsNeverOnlineForLongPassesAGap`. The cases `short_wakes/short_wakes_pass_gap` and `short_wakes/short_runs_pass_gap` pass after 34 and 64 s online.
- **Cost.** A write of the settings every 2 s while a search stands. A wake needs about 4 s with a link to end a search, and a new process about 7 s.
