# A start on a read-only disk gave receipts for bytes whose sync had failed

- **Found by** a model acting as tester, as a lead. A model then showed it in the simulator.
- **How it showed.** A reader's sync failed, and its volume turned read-only before it could cut the record off. It was restarted, and the author's message was confirmed by a copy that was only in the system's cache.
- **Cause.** A start writes all that is past a mark again. If it cannot, it [puts that off](restart-after-failed-sync.md), and counted the record as durable meanwhile.
- **Fix.** Such a store is unsettled, and the member answers no query for a receipt until a probe has written and synced those bytes.
- **Test.** `TestNoReceiptForBytesWhoseSyncFailed`, which fails without the fix.
- **Cost.** It gives none for its older messages either, so authors wait their 10 s for it.
- **Left.** Its own app can read the record, since it may be a last commit whose mark a power loss took.
