# One failed open made a member that had never sent report a lost message

- **Found by** a model acting as tester, on real nodes (`cases/disk_damage/open_error_reports_no_loss.py`).
- **How it showed.** After one I/O error at a start, `outbox_lost` was 1, and sends were refused until every member had answered. That outlasted a restart.
- **Cause.** An earlier fix had stopped taking a failed read of `ID.sent` for "never sent", and took it for "has sent" instead. Such a member has no outbox, so that looked lost.
- **Fix.** If the settings do not say that the folder has sent, and the note cannot be read, the channel does not open. It is [tried again](read-only-start-sets-aside.md) a second later.
- **Test.** `TestNoteThatCannotBeOpenedInventsNoLoss`, which fails without the fix.
- **Cost.** The channel is shut while that error lasts.
