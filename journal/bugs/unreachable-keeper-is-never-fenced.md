# A keeper that could call but not be called was never fenced

- **Found by** a model acting as tester, at 0fe3b940, and by reading.
- **How it showed** (real). One keeper's machine got another address. When a second keeper restarted, the fleet kept nothing more, and `accept-loss` failed. With the first keeper dead, the two went on.
- **Cause.** A keeper's own polls counted as hearing it, and carried its new generation after each fence. But a sibling that starts needs its answers.
- **Fix.** Once a poll to a keeper has timed out, only an answer counts as hearing it. While it is fenced, its polls get an empty report and renew nothing. The call that gives a sibling a new list, which alone had no timeout, now has a poll's.
- **Tests.** `TestTwoKeepersGoOnBesideOneThatCallsAndCannotBeCalled` fails without the fix, and `TestAListThatGoesUnansweredIsSentAgain` covers the timeout. `fleet_operations/restart_works_beside_renumbered_keeper` passes (real).
- **Cost.** A keeper that returns from a fence gets its first report one poll later, which is 0.2 s. One that cannot be called no longer copies from its siblings.
