# A reply from a notification was read before its question

- **Found by** a model acting as tester, at bd7c819 (`cases/order/reply_to_push_follows_its_question.py`).
- **How it showed** (real). Bob's node opened a push while it slept, and he replied. With `answers` that was refused for good, and without it everybody read the reply first, unmarked.
- **Cause.** A message cites what the log has, and a push bypasses the log. In the brief's sense Bob had received it.
- **Fix.** A node that opens a push stores its ID, and refuses new messages with `ErrBusy` until it has had that message. It searches for it like any gap, so the message can be reported missing and given up. Citing the pushed ID instead would break the rule that whoever cites, holds. The function `OpenPush` has no node, so its doc says to sync first.
- **Test.** Seen to fail before: the case. `TestAReplyNeverOvertakesThePushThatItAnswers` fails with the check taken out.
- **Cost,** by the code. Opening a push writes the settings once. A phone that has a push and then no network cannot send in that channel.
