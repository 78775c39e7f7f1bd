# `Leave` never ended

- **Found by** models acting as testers, at c127f9f.
- **How it showed** (real). The last of two members stayed in `Leaving` and dialled the first for ever. A leaver whose history had expired waited for a newcomer that had given its head up.
- **Cause.** A member that had left was remembered like one that was lost. And the leaver asked for a receipt for a head that nobody could supply.
- **Fix.** A leaver tells each neighbour, until it has answered, and [the roll](../the-roll.md) passes that on. It asks only about what it still holds, and goes at once if that is nothing.
- **Tests.** Seen to fail before: `TestWholeChannelLeaves`, `TestLeaverWhoseHistoryHasExpiredGoes`, `TestNewsOfADepartureReachesAMemberThatWasAway`. Cases `leaving/last_leaver_deletes_its_copy`, `leaving/ends_despite_expired_head`.
- **Cost.** A member that misses others asks one neighbour for its roll, at most once an hour.
