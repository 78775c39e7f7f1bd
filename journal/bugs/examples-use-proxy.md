# The examples sent the node's token to a proxy

- **Found by** a model acting as tester, at 366cc61.
- **How it showed.** With `http_proxy` set, both Python examples sent every request there, token included, and never reached the node (real, with a mock proxy).
- **Cause.** `urllib` uses that proxy for loopback addresses too, and so does curl.
- **Fix.** The examples use no proxy, and the manual's curl lines have `--noproxy '*'`.
- **Tests.** `TestKilledInboxStoresCountsAndSendsEachMessageOnce` runs with a dead proxy set; case `api/examples_keep_token_from_proxy`.
- **Cost,** by the code and not measured. The examples cannot reach a node through a proxy.
