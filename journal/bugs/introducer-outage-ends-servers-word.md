# After an outage of its introducer, a server ended no Sync for 40 s

- **Found by** a model acting as tester, after [the fix for a server that was cut off](returning-server-vouches.md).
- **How it showed** (real). Phones that woke one at a time got timeouts beside a server that had missed nothing.
- **Cause.** The server cannot tell that outage from its own cut. Only time, or all members at once, made it a witness again.
- **Fix.** It also becomes one once each member has answered it since then, at whatever times. It then has all that it can have missed.
- **Tests.** `TestAServerThatWasCutOffVouchesOnceItHasMetEachMember` fails without the fix. `sync/server_vouches_during_introducer_outage` passes (real).
- **What is left.** Until then, and for all of the 40 s if a member stays away, a `Sync` takes 10 s.
- **Not after a restart.** [A later fix](sync-trusts-restarted-introducer.md) made the case fail, and rightly. The server cannot tell an introducer that was dead for a minute from this: it was itself cut off, two newcomers had a message confirmed, and
  then the introducer restarted and forgot them. Only time brings those newcomers back. So the case now freezes the introducer, with the same bounds. `sync/server_vouches_after_introducer_restart` restarts it, and requires every `Sync` that begins 40 s after the first. Our first bound, 45 s after the return, failed: the server hears of the return only at the first wake, 10 s later.
