# A member from now was blocked by history from before its join

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** E joined through F, which had joined from now and had no message yet. E's start covered nothing. When the old members returned, their trimmed head went missing at E, and all new messages stayed parked (real).
- **Cause.** F's answer gave its top from its heads alone, so E capped F's cut to nothing. F also did not pass on the last IDs of its own start.
- **Fix.** A neighbour's floor counts as a height that it has reached, and a start is passed on with its IDs. If E has met only newcomers, nobody can give it a start. So while its start and its log are both empty, it gives up trimmed history as on a first catch-up.
- **Wrong guess.** Counting the floor in an answer was not enough. A round with nothing to fetch ends at once, and E took a finished round for an empty channel.
- **The reverse.** Drawn seed 12995 showed F hiding the history from a newcomer that wanted it, since nothing in F's log cited it. F now names the end of its start until its log has passed it.
- **Tests.** `TestNewcomerLearnsOfHistoryFromAMemberThatSkippedItAll`, `TestStartIsPassedOnByAMemberThatHasNoMessage`, `TestMemberThatJoinedFromNowAmongNewcomersIsNotBlockedByOldHistory`; case `from_now/message_after_start_needs_no_giving_up`.
- **Cost.** Up to 1,024 more IDs in a start.
- **What is left.** Newcomers that have met only each other, and have written to each other, report the trimmed history as missing and need `GiveUp`.
