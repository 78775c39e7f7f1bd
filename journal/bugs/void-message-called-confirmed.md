# A wait ended in "confirmed" for a message that was void at each holder

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A member that was muted in its sleep wrote and woke, at 10% loss (real).
- **Cause.** Receipts overtook the mute. Visits guarded against that, and links did not.
- **Fix.** An author ignores a receipt while it lacks records that the sender has told of. A holder ignores the query of a member that any Lower concerns, until that member has had its latest tally. The author asks again.
- **Tests.** `TestAMutedWriterLearnsThatItsMessageIsVoidBeforeItIsConfirmed` fails without the fix. `confirmation/void_message_is_never_confirmed` passes (real).
- **Cost.** A confirmation waits for records that are on their way, and then for the next query.
