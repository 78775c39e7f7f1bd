# A summary in a very busy channel missed a mention from the other side of a partition

- **Found by** reading, when [a like fault](summary-missed-a-mention-after-a-restart.md) was mended. It was listed as a known issue with no test.
- **How it showed** (in a test of the keeper's log). The keeper logged 700 messages of the other side just before the member fell asleep, and nothing cited the last for 400 entries. The summary lacked a mention at their start, and called its list complete.
- **Cause.** Only the keeper's note of that head leads to the branch. A busy channel pushes out the notes of heads that lasted for up to 1,024 entries.
- **Fix.** Such a head is cited within 1,024 entries. So where notes have been dropped, the count reads that much further, and takes the cites of those records in place of the notes.
- **Not chosen.** Telling the end of a long branch from other heads by its height fails if both sides are equally high. Listing the member's mentions in the whole log makes most long summaries incomplete.
- **Test.** `TestASummaryListsAMentionUnderAHeadWhoseNoteWasDropped` fails without the fix.
- **Cost.** Such a summary reads about 1,200 entries in place of 200. Others are unchanged.
