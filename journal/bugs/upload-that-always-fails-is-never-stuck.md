# An upload that always failed never counted as stuck

**What happened.** A phone's line passed short packets and dropped long ones. Its long message went to one keeper, whose session stalled, was dialled again, and stalled again.
The phone never linked to other members, so its later, short message reached nobody (simulated).

**Cause.** A deposit's patience begins anew for as long as an upload is on its way to a keeper that answers. A keeper answers again after each new handshake. The phone only escaped if two keepers happened to
fail at the same moment.

**Fix.** Once a keeper has stopped answering during an upload, that upload no longer counts as progress, and the next keeper gets its turn (`share.interrupted` in `visit/deposit.go`).

**Test.** `TestAClientFromNowGetsALateMessageUnderItsStart` failed when the feed changed the timing, and passes with the fix.
