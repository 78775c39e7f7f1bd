# A refused endpoint holds up a pause

- **Found by** a model, with `TestKeepersPushAsTheAppHasLastAsked`. Seed 862 fails, alone of 1,000 (`-word-seeds 1000`).
- **How it showed** (simulated). An offline phone pauses, and then subscribes with an endpoint that is not at the gateway. It is still pushed 20 s after the network is back.
- **Cause.** Not traced. The bad endpoint is still pending then, and the pause waits behind it. `Owed` does count it.
- **Not fixed.** No push is lost, and the test's default seeds do not show it.
