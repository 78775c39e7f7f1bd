# A member from now skipped the answers to a question that had expired

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** The phone's only neighbour is behind, so its start fails, and its question leaves without one. It sleeps past its limit, and the host answers. In 40 s after it woke it got neither the answer nor the next message, and listed no gap. 366cc61 fails too.
- **Cause.** `sparesAnswers` looked for the member's first message in the log and the outbox. Once that was confirmed and trimmed it was in neither, and "not found" was taken for "has not written". So the start covered it and its answers.
- **Fix.** Until it has a start, a member's log holds only its own messages, and it trims none that has not left. So one that has trimmed anything by then skips no history.
- **Rejected.** Looking for the member's chain in the borrowed cut. A folder draws new marks, so it does not know all its chains.
- **Tests.** `TestMemberFromNowGetsTheAnswersToAQuestionThatItHasTrimmed` fails without the fix. Case `gaps/answer_to_trimmed_question_arrives_or_is_reported`.
- **Cost.** Such a member catches up on the history that its neighbours have, as a first `Join` does.
