# What was written between an offline join and the first contact was skipped

- **Found by** a model acting as tester, at bd7c819 (`cases/bugs/from_now_skips_until_first_contact.py`).
- **How it showed** (real). Bob joined from now with no signal. After his `Sync` he lacked 19 of the 20 messages written since, and nothing was reported.
- **Cause.** The start was a neighbour's cut at the meeting.
- **Fix.** The join's time is stored. The request for the cut says how long ago that was, plus a round trip, and the neighbour ends the cut before its first entry that is younger. Each clock is compared only with itself. The age travels as an even edition, which an older node never has, and only to a node that announces feature bit 0. Nothing is skipped if the neighbour is older, or has trimmed or skipped history that may be younger, or if the joiner's clock is now before its join. Fetching everything after any late meeting would have needed no new request, but a slow NAT would then cost a phone the whole history.
- **Test.** Seen to fail before: `TestFromNowMeansFromTheJoinAndNotTheFirstContact`, in both forms.
- **Cost,** by the code. A source that has itself just caught up dates all its history as new, so the newcomer fetches it.
- **Left.** If the joiner's clock is set back, or its source's forward, between the join and the meeting, the start is later by that step.
