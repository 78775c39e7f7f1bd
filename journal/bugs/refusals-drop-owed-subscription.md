# Two refused endpoints dropped a good one that was owed

- **Found by** a model acting as tester, at 330eb025 (`cases/subscriptions/owed_subscription_outlasts_two_refusals.py`).
- **How it showed** (real). Offline, an app set a good endpoint and two bad ones. Pushes went on going to the endpoint before those.
- **Cause.** The settings had room for one overtaken subscription. A refusal also wiped the note that a pause or its end was owed.
- **Fix.** They hold eight, and a refusal drops only what was refused. A ninth displaces the one that begins most like a later one, since keepers judge an endpoint by its beginning.
- **Test.** `TestAnyNumberOfRefusalsLeavesAPendingEndpointOwed`, seen to fail.
- **Cost.** The settings have a new field, `older`.
