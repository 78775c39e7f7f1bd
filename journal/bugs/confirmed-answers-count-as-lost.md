# Confirmed answers counted as lost with the outbox

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** Nine answers were confirmed and a tenth was saved, when both files of the outbox were destroyed. `OutboxLost` said 10 (real, 3 of 3 runs).
- **Cause.** The note of the last message counted all of the outbox as unconfirmed.
- **Fix.** It counts only the unconfirmed messages.
- **Tests.** `TestALostOutboxCountsOnlyTheMessageAfterTheConfirmedAnswers` fails without the fix. The case is `disk_damage/confirmed_messages_do_not_count_as_lost`.
- **Cost.** None.
