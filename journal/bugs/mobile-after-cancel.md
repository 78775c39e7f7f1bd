# `mobile` passed messages after a subscription had ended

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** An app that cancelled in `OnChannelError` and followed again got 6 messages twice (real).
- **Cause.** `Node.Batches` looked at its context after yielding a batch, but not after yielding an error.
- **Fix.** It looks before each channel, and `mobile` looks before each call of the listener.
- **Tests.** `TestNoMessageFollowsAThrowInOnChannelError`; case `api/mobile_cancelled_listener_gets_nothing`.
- **Cost.** None.
