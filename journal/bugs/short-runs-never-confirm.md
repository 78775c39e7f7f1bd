# An app that ran for 8 s at a time never got a confirmation

- **Found by** a model acting as tester, on real nodes at a80de10.
- **How it showed.** One of three members was off. A message was still *saved* after ten runs, although the always-on member had had it since the first.
- **Cause.** The 10 s of waiting for further receipts added up over sleeps, but each start began again.
- **Fix.** The settings hold the wait of the oldest run of messages. It is stored once a second, and only for messages that have already outlived a run.
- **Not chosen.** To store it at a clean stop does nothing for an app that is killed. To store it for every message would cost up to ten syncs a message in any channel with a sleeper. The price of our rule is that the first run does not count.
- **Tests.** `TestWaitForReceiptsAddsUpOverRuns`, seen to fail before; `TestWaitOfARunsOwnMessagesIsNotStored`; case `short_wakes/short_runs_confirm`.
