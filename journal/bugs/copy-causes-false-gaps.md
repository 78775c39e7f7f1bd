# A copy that was put back had delivered messages reported as gaps

- **Found by** a model checking the audit, on real nodes. It came from the first fix of [the rolled-back author](rollback-skipped.md).
- **How it showed.** Members that trim named messages as gaps that they had delivered.
- **Cause.** The copy took its whole outbox for messages that it had written as a copy. The folder's later messages are always dated after those, so it believed that its clock was set back, and said that they might repeat.
- **Fix.** A saved message that something cites no higher than the folder's forgotten messages was in the outbox when the copy was made. It and all before it are left alone.
  An undated message is called a possible repeat only in a folder of an earlier release, which drawn seed 9600012 with `--overrun` showed.
- **Tests.** `TestCopyDoesNotHaveADeliveredMessageReportedAsAGap`.
- **Left.** If nobody keeps that history, an undated message in the outbox of such a folder may still be reported in vain.

Seed 9600012 stayed on the list of known issues after that last change had cured it. It has six false gaps just before 3d2ab5d and none at it. Its test now allows none.
- **Cost,** by the code and not measured. None in time or disk.
