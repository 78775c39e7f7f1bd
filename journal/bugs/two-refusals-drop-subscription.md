# Two refused endpoints drop one that is owed (open)

- **Found by** a model acting as tester, after 330eb025 (`cases/subscriptions/owed_subscription_outlasts_two_refusals.py`).
- **How it showed** (real). Offline, an app set a good endpoint and then two bad ones. Pushes went on to the old one.
- **Cause.** By the code, only one overtaken subscription is kept.
- **Fix.** Not tried.
- **Test.** The case, which is expected to fail.
