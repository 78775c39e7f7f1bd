# An answer passed a question that damage had destroyed, if no holder was in reach

- **Found by** a model acting as tester, on real nodes, after [the fix for a damaged last record](damaged-last-record-after-power-loss.md).
- **How it showed.** An app read a question, and its whole record was zeroed while the node was off. The node started alone, and after 5 s it took the answer, which did not cite the question.
- **Cause.** The log's header showed that something was gone, but not what. So the wait had nothing to end it but a timer. A deleted log of a member that had never sent showed nothing at all.
- **Fix.** Each commit notes the log's heads in `channels/ID.heads` before the app can read them. A start that lacks one recovers until it is back. If nobody has it, it is missing, and `GiveUp` reports it as a gap.
- **Rejected.** Waiting for every known member, as after a restore. One phone that is off would block sends although the question is back, and in a crowd it proves nothing.
- **Tests.** `TestAnswerWaitsForALostQuestionWhoseHolderIsAway` fails without the fix. Case `order/offline_answer_follows_lost_question`.
- **Cost.** One small write for each commit, and one file for each channel. After such damage a node cannot send offline until `GiveUp`.
- **After a power loss.** The note was at first not synced. If damage also destroyed the last commits' records, the disk looked exactly as if their sync had never ended, and the wait was 5 s as before.
  Only a second sync before every read tells the two apart, and [now there is one](../notes-are-synced.md). `TestAnswerAloneAfterAPowerLossAndDamageToItsQuestion` fails without it.
