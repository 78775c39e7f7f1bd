# Messages that were unsent at an upgrade from format 1 were skipped by members with retention

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** The member had 0 of 20 messages that their author called confirmed (real).
- **Cause.** Format 1 kept no record of what it trimmed, so any message of that format under the floor counted as had.
- **Fix.** All that was trimmed is among the ancestors of a few IDs, which the first start notes. A neighbour whose log took a message after all of those proves that it is none of their ancestors. Two frames ask and answer that, and the message is then delivered in order, unmarked.
- **Rejected.** Delivering whatever its author still asks receipts for, since the last messages before a cut-off have often arrived and would come twice.
  Noting the log's own heads, since a neighbour gets the member's own unsent messages too late to vouch.
- **Tests.** `TestMemberThatTrimmedInFormat1GetsWhatWasUnsentThenAndNothingTwice`, on folders that cbd3bc4 wrote; `TestOnlyAMessageThatCameAfterAllTheHeadsIsVouchedFor`; case `upgrade/format1_unsent_messages_arrive`.
- **Cost.** Such a bundle waits for a round trip, or up to 10 s while a member is absent.
- **Left.** With no neighbour that kept that history, nobody can tell, and the messages are reported and not delivered.
