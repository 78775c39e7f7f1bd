# The last leaver deleted its copy without a fresh roster

- **Found by** a model acting as tester, after 330eb025 (`cases/leaving/thawed_leaver_refreshes_membership.py`).
- **How it showed** (real). A newcomer was registered and online, and never got the history. The leaver had been frozen or offline for 40 s, or had no network for 8 s after its `Leave` (`leaving/offline_leaver_keeps_last_copy`).
- **Cause.** [An earlier fix](leavers-ignore-registered-newcomer.md) trusted a roster of any age unless the node had slept, and a timer of 5 s ended its wait for a new one.
- **Fix.** A [headcount](../who-else-is-there.md) is the last step before the deletion, and only an answer ends it.
- **The same mistake elsewhere.** Only the best introducer was asked. One that had just restarted was believed. And a roll that was full of leavers hid every registered newcomer.
- **Tests,** seen to fail before: `TestOnlyAFreshRosterReleasesTheLastLeaver`, `TestTheLastLeaverWaitsUntilARestartedIntroducerHasItsMembersBack`.
- **Cost.** A leaver with no heir takes a round trip more, and 1 s more beside a dead introducer. If all are dead, it waits for one or for `Discard`.
