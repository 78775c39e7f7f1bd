# Abandoned syncs locked everybody out of the HTTP API

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** 4,200 syncs with the body `{}` were closed by their client, and the node kept 4,110 descriptors (real).
- **Cause.** Go's server watches for a close only once the body is read.
- **Fix.** The one function that reads `wait` reads the body too, so it covers waits for a confirmation as well.
- **Tests.** `TestWaitEndsWhenAClientThatSentABodyGoes`; case `api/abandoned_sync_frees_its_connection`.
- **Cost.** None.
