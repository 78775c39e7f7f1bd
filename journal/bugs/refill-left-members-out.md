# Given-up history never came to visitors, full logs or members from now

- **Found by** models acting as testers (`gaps/phone_without_links_refills_gap`, `from_now/whole_low_gap_is_filled`). The full log was a known limit.
- **How it showed** (real). Ten wakes did not bring 40 kept lines. A member from now got only the top of 20 lines that were written after its join.
- **Cause.** Visits left such gaps out, to spare the news. The cut of a start was merged with later ones. Room was judged by the whole log, which under a limit is always nearly full.
- **Fix.** A look fetches a few pages from one keeper after the news. The cut of the start has a file of its own. Only what was logged since the gap's height counts against the room.
- **Tried in vain** (real). Asking all three keepers beside the news: 7 of 8 wakes brought their line, and two Syncs timed out. Now 8 of 8 do.
- **Test.** Seen to fail before: `TestAFullLogTrimsOlderMessagesForAGap`, `TestAMemberFromNowRefillsAGapUnderItsStartAndNothingOlder`. Visits have only the real case: in our Go test the phone never came to give anything up, so it was dropped.
- **Cost,** by the code. With such a gap, a `Sync` by keepers takes one more round trip, and up to 2 s more while history comes.
- **Left.** A folder whose cuts an earlier version has merged cannot tell them apart.
