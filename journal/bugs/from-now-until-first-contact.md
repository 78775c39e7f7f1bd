# What was written between an offline join and the first contact was skipped

- **Found by** a model acting as tester, at bd7c819 (`cases/from_now/late_first_contact_hides_nothing.py`).
- **How it showed** (real). Bob joined from now with no signal. After his `Sync` he lacked 19 of the 20 messages written since, and nothing was reported.
- **Cause.** The start was a neighbour's cut at the meeting.
- **Fix.** The join's time is stored. The request for the cut says how long before the meeting that was, and the neighbour ends the cut before its first entry that is younger. Each clock is compared only with itself. The age travels as an even edition, which an older node never has, and only to a node that announces feature bit 0. Nothing is skipped if the neighbour is older, or has trimmed or skipped history that may be younger, or if the joiner's clock is now before its join. Fetching everything after any late meeting would have needed no new request, but a slow NAT would then cost a phone the whole history.
- **Two faults of my first version,** found by a model that tested it. It counted back from the request's arrival, so a neighbour that froze for 2.5 s cost 17 of 60 messages (`from_now/frozen_neighbour_hides_nothing`). The joiner now measures up to the neighbour's first summary, which cannot precede the link's start there. And it took any older entry as proof, although the neighbour may have borrowed a cut since (`from_now/later_gap_is_filled_or_reported`).
- **Test.** Seen to fail before: `TestFromNowMeansFromTheJoinAndNotTheFirstContact`, in all its forms.
- **Cost,** by the code. A source that has itself just caught up dates all its history as new, so the newcomer fetches it. With only neighbours of bd7c819 it fetched all 500 old messages, and beside trimmed ones its first `Sync` took 35 s and reported a gap (real, two runs each).
- **Left.** If the joiner's clock is set back, or its source's forward, between the join and the meeting, the start is later by that step.
