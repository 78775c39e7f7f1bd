# What was given up as history never came, though its holders returned

- **Found by** a model acting as tester, at 027ec258 (`cases/bugs/skipped_history_passes_for_trimmed.py`).
- **How it showed** (real). Dan kept 30 days, or was on his first catch-up (`first_catch_up_gives_up_skipped_history`). For 40 s he met only Bob, who had joined from now. He gave up 20 confirmed lines by himself, and lacked up to 19 of them while linked to two holders. That needed no fault, and bd7c819 does it too.
- **Cause.** Members asked again only for gaps that seemed never to have spread. The others counted as gone for good, on the word of whoever was in reach. Equal heads then hid them.
- **Fix.** A member asks each new neighbour, and its keepers, for all its latest gaps. While one that has turned up is parked, its ancestors are fetched, although they were skipped: without that he got 9 of the 20. This replaces [the narrower fix](from-now-never-asks-under-start.md).
- **Test.** Seen to fail before: `TestWhatWasGivenUpBesideANewcomerComesOnceItsHolderIsBack`.
- **Cost,** by the code. Up to 256 questions to each new neighbour, until the member's own trimming has passed those gaps. A visitor with a gap links now and then, ever more rarely. History may come late that would have stayed out.
- **Left.** Dan still gives the lines up, and gets them marked late. If skipping were no consent, then in a channel whose first members have vanished every newcomer would wait for good.
