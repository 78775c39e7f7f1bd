# Behind a carrier's own NAT64 prefix, no call worked while the node slept

**Found by** a tester, which was a model, on real nodes.

**How it showed.** On a network with only IPv6, summaries, previews and `Subscribe` failed until a channel was woken.

**The cause.** The node looked the prefix up only while some channel was awake.

**The fix.** It also does so while a call waits for a keeper. The socket reports each first packet through NAT64 after a pause, and not only the very first, so a failed look-up is tried again with the next call.

**The test.** `TestASleepingNodeLooksUpTheNAT64PrefixForACall`, and `cases/connectivity/sleeper_reaches_keepers_behind_nat64.py`.

**The cost.** A sleeping node on such a network may make one DNS query for each burst of calls.
