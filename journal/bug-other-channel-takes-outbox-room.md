# Another channel takes the room that is held for a full outbox (open)

- **Found by** a model acting as tester, in the check after the fixes.
- **How it showed.** 28 to 77 messages stayed unconfirmed although the other member had them, in 11 of 12 runs (real, at 70675e5 and bd3b109). c127f9f is stuck there too.
- **Cause.** By reading: the reserve frees room to the whole disk in steps of 64 KiB, and the other channel takes what a record does not use. The rewrite that would free the rest then does not fit.
- **State.** No fix has been tried.
- **Test.** `cases/bugs/other_channel_takes_outbox_room.py`, which is expected to fail.
