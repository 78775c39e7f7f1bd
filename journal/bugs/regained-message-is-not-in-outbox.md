# A message was saved and unconfirmed, but not in the outbox

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A folder was put back, and got its own note back from a neighbour. For 10 s the note was `saved` while the outbox was empty (real, 3 of 3 runs).
- **Cause.** Receipts for such messages are collected apart from the outbox.
- **Fix.** The outbox lists and counts them too.
- **Tests.** `TestAMessageThatHasReturnedIsInTheOutbox` fails without the fix. `status/outbox_lists_recovered_message` passes (real).
- **Cost.** A program that waits for an empty outbox also waits for those.
