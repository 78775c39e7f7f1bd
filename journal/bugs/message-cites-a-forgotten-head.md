# A message that cited a forgotten head took half a minute to be kept

- **Found by** a model acting as tester, and listed as a known issue.
- **How it showed.** Bob asked for a summary, and wrote much later, before any `Sync`. His message cited a head whose ID the keepers had forgotten. It was kept after 6 s if he then skipped, and after 38 s if he did not (simulated).
- **Cause.** A keeper cannot tell a forgotten ID from a new message that was written offline, so it waits for a whole search unless a member disclaims the ID. Bob would not, since he was himself waiting for that head.
- **Fix.** He now says that he has only seen the ID as the keepers' head. It was kept then, so it is no new message. The word counts only at a keeper that may have forgotten the ID. One that has lost it goes on waiting, as before.
- **Tests.** `TestAMessageThatCitesAForgottenHeadIsKeptAtOnce` fails without the fix. The case is `gaps/message_after_forgotten_summary_is_kept_at_once`.
- **Cost.** One more bit in a disclaimer. A keeper of an earlier release takes that word as any other, so it passes a previewed head that it has lost after one search.
- **Left.** The message is kept after 6 s, since the keepers first ask nearby members. A reader that never had the old message still reports a gap for it, which is true.
