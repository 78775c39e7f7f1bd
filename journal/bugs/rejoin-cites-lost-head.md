# A member that joined again cited an expired head that nobody knew

- **Found by** a model acting as tester, in the first fix of [joining again](rejoin-writes-first.md).
- **How it showed.** Its sends returned 200, and entered no log until both apps gave up a message that had expired long before (real).
- **Cause.** An expired head was cited with no proof that anybody still recalled it.
- **Fix.** It is searched for like any other. It is cited as soon as a neighbour says that it has trimmed it too, and dropped if it is found missing.
- **Tests.** `TestMemberThatJoinsAgainCitesNoExpiredHeadThatNobodyRecalls`; case `rejoining/messages_arrive_despite_lost_head`.
- **Cost.** Sends are refused for about 5 s, or for a whole search if nobody recalls the head.
