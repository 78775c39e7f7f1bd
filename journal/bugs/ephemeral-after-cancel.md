# A cancelled listener still got ephemeral messages

**Found by** a tester, through package `mobile`.

**What happened.** If typing notices waited behind a running call, new calls of `OnEphemeral` began after `Cancel` had returned, in about half of the subscriptions.

**The cause.** The iterator selected between its queue and its context, and a `select` with both ready picks either.

**The fix.** It tests the context before each message.

**Tests.** `TestNoEphemeralIsYieldedAfterItsContextHasEnded`, and `cases/api/mobile_cancelled_listener_hears_no_ephemeral.py`.
