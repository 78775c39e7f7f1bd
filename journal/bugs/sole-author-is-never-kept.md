# After a trim or a gap, a sole author's messages were never kept

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A message was still only saved after 120 s online (real, 4 of 4 runs). So was one of a second device with the same key, after a give-up (3 of 3).
- **Cause.** Keepers waited for messages of two keys behind a gap.
- **Fix.** A depositor disclaims what it has trimmed, skipped or given up. One word is enough.
- **Tests.** `TestASoleAuthorThatHasTrimmedIsKeptInShortWakes` fails without the fix. `keepers/sole_authors_message_is_kept` and `keepers/second_device_resends_until_kept` pass (real).
- **Cost.** None.
