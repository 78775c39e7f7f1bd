# A confirmed message read as saved again after a power loss

- **Found by** a model acting as tester, six times in its recorded runs.
- **How it showed.** The app saw a message confirmed. After a power loss it was back in the outbox, until a neighbour gave another receipt. Nothing was lost or repeated.
- **Cause.** The outbox's note of a confirmation asked for no sync. And one that a later commit had synced was still cut off by the next failed sync.
- **Fix.** A confirmation asks for a commit, and the state, the outbox, its count and the event all change when that ends.
- **Tests.** `TestConfirmedMessageStaysConfirmedAfterAPowerLoss` and `TestCommittedConfirmationOutlastsAFailedSyncAndAPowerLoss`, which fail without the fix.
- **Cost.** [One more sync](../notes-are-synced.md) before a confirmation.
- **Left.** If that commit fails, the app is told all the same: the message is safe with others, and a failing disk should not hide that. So after a restart it can read as saved.
  So can a message that a restored node has got back, if the node stops while it is still asking about others.
