# No message of a backlog was confirmed until the last had arrived

- **Found by** a model acting as tester, and by drawn seeds 914106, 948727 and 720395, at c127f9f.
- **How it showed.** The first of 1,500 messages was in all three other logs, and stayed saved for 80 s (real). Behind a missing message it stayed so for good.
- **Cause.** Only the newest message was asked about.
- **Fix.** After three unanswered queries the author also *glances* at doubling distances from the oldest open message. A glance is answered only if the message is there, and fetches nothing.
  Halving the distance every fourth try came first, and took 17 s in the case. Now it takes under 1 s (real, one run each).
- **Tests.** `TestFrontOfABacklogIsConfirmedSoonAfterItArrives`, seen to fail before; case `confirmation/backlog_is_confirmed_promptly`.
- **Cost.** Up to 14 more queries with each retry to a neighbour that lags.
