# An answer to a trimmed message was called unknown after a start

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** It got `unknown_answer` at once, and worked after a Sync (real).
- **Cause.** Until the first comparison, an ID under the horizon counted as lacking.
- **Fix.** `Send` waits for that comparison, and otherwise fails with `ErrBusy`. A member that knows no other gets `ErrForgottenAnswer`.
- **Tests.** `TestAnswerToAMessageTrimmedLongAgoIsTaken`, which had asked for the wrong error; case `order/answer_to_trimmed_question_works_after_start`.
- **Cost.** Offline, such a send takes 10 s.
