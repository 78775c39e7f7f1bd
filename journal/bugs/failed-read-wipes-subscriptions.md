# A failed read wiped a channel's subscriptions

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** All three keepers failed to open the file at one start. The next subscription replaced it, and an earlier subscriber got no more pushes (real).
- **Cause.** The error was dropped, and the table taken for empty.
- **Fix.** The keeper reads the file again each second. Until that works, or it has both siblings' tables, it neither writes the file nor takes a subscription.
- **Tests.** `TestSubscriptionsOutlastAFailedReadAtEveryKeeper` fails without the fix. `subscriptions/outlast_keepers_read_error` passes (real).
- **Cost.** `Subscribe` waits meanwhile.
