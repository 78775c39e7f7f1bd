# Keepers on a slow line cancelled each other's polls

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** At a round trip of 1.2 s, restarted keepers never got ready (real).
- **Cause.** A poll from a sibling that had been quiet for 0.7 s replaced the poll to it that was under way.
- **Fix.** That happens once between two answers.
- **Tests.** `TestKeepersOnASlowLineGetReady` fails without the fix. `keepers/get_ready_despite_delay` passes (real).
- **Cost.** None.
