# A leaver uploaded one photo again and again

- **Found by** a model acting as tester, at aa13b6f9 (`cases/leaving/ends_when_keepers_have_no_room.py`, also with `unconfirmed`).
- **How it showed** (real). A member with a limit of 1 MiB had refilled until its room ran out. The last holder was still leaving after 47 s, and had uploaded 1.6 MB in vain. An author whose unconfirmed photo was that gap sent 4.7 MB in 100 s.
- **Cause.** The member said that it wanted every gap, fetched it, and dropped it on arrival for lack of room.
- **Fix.** Answers to leavers and authors, fetching and arrivals all go by [one rule](../refilling-gaps.md#one-rule-and-a-stored-reason). The leaver goes. The author hears that the photo was skipped, and keeps it, since it has the only copy.
- **Tests.** Seen to fail before: `TestALeaverDoesNotWaitForAGapWithoutRoom`, `TestAnUnconfirmedMessageIsNotUploadedAgainAndAgainForAGapWithoutRoom`.
- **Cost.** That author stays in `Leaving` until some member has room for the photo, as with any message that all others have skipped.
