# A keeper that had been away served a banned member, and pushed redacted text

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** After a restart a banned member read 17 to 20 of 20 later posts. After a freeze, 2 to 8 of 24 redacted texts were pushed (real).
- **Cause.** Views guarded only receipts and answers. Serving and pushing went by whatever the keeper had, and pushes ignored records until they were on disk.
- **Fix.** A keeper pushes, and serves phones in an owned channel, only while it has its siblings' annex as of 4 s ago.
- **Tests.** `TestAReturningKeeperGivesABannedMemberNothing` fails without the fix. `moderation/returning_keeper_serves_no_banned_member`, `redaction/thawed_keeper_pushes_no_redacted_text` pass (real). So does `TestAThawedKeeperPushesNoRedactedText`, and the drawn seeds check it.
- **Cost.** A keeper that hears neither sibling pushes nothing, and is absent from owned channels.
