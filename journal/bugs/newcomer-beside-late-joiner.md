# A newcomer with default settings got an answer before its question

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** Cat joined through a member that had joined from now, while the only full member was offline for a minute. After 33 s her node gave the history up by itself (real, 3 of 3 runs). This had been listed as a known issue.
- **Cause.** A member spoke of history that it had skipped as of history that it had trimmed.
- **Fix.** A new flag in a search says that some member has really trimmed the ID, or given it up. A first catch-up alone gives nothing up without that flag. A keeper does not raise it for a hole that no member had trimmed. An older neighbour's word counts as before, so both members must be upgraded (real, one run each way).
- **Tests.** Both forms of `TestANewcomerBesideALateJoinerWaitsForTheHistory` fail without the fix, and so does `TestANewcomerWaitsForHistoryThatKeepersHavePassedForALateJoiner`. The case is `order/newcomer_beside_late_joiner_keeps_order`.
- **Cost.** One feature bit. If the full members never return, the newcomer reports the message as missing, and waits until its app gives it up.
