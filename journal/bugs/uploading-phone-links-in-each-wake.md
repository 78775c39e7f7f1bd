# A phone that uploaded its outbox linked in each short wake

- **Found by** a tester, which was a model. It was a known issue, and worse than at 0fe3b940.
- **How it showed** (real). On 64 kbit/s, 14 wakes of 2 s confirmed 48 to 108 of 200 messages, with three links in each.
- **Cause.** We had blamed the unfinished join, and putting that off changed nothing. The phone had packed its outbox into bundles, and linked for the receipts that retention wants for those.
- **Fix.** While a phone uploads a long outbox from before this wake, it puts off its join and every need that does not press. The case now confirms 156, with no link (real, two runs).
- **Tests.** `TestAPhoneOpensNoLinksWhileShortWakesUploadItsOutbox`, which failed before, and the case `short_wakes/short_wakes_upload_a_packed_outbox`.
