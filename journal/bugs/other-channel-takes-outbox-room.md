# Another channel took the room that was held for a full outbox

- **Found by** a model acting as tester, in the check after the fixes (`cases/disk_full/outbox_is_confirmed_beside_other_channel.py`).
- **How it showed.** 28 to 77 messages stayed unconfirmed although the other member had them, in 11 of 12 runs (real, at 70675e5 and bd3b109). c127f9f is stuck there too.
- **Cause.** The reserve freed room to the whole disk in steps of 64 KiB, and the other channel took what a record did not use. The record also had to wait for a reserve that its own log made larger.
- **Fix.** A record of saved messages draws on the reserve's file directly, however short that is. A short reserve stops every other record, so nothing else can take the room.
  One that also holds others' messages leaves the room for trimming.
- **Test.** `TestOtherChannelCannotTakeTheRoomOfAnOutbox`, which fails without the fix. The case passes (real).
- **Cost.** The reserve is 64 KiB larger, for its rounding.

## Another program could still take it

- **Found by** a model acting as tester (`cases/disk_full/backlog_is_confirmed_during_rewrite.py`): 110 of 200 messages stayed unconfirmed beside a program that took every free block.
- **Cause.** A loan for the outbox's rewrite freed the room that was owed too, although that rewrite could not fit. We cured that first, and the case still failed: each record also freed 64 KiB, of which it used 20.
- **Fix.** A loan leaves what is owed and a little more, since the last message still stuck in one run of three (six of six pass with that). It is not made for a rewrite that cannot fit. A record frees only its own blocks.
- **Test.** `TestRewriteThatCannotFitGivesNoRoomAway`, which fails without the fix. The case passes (real).
- **What is left.** Room that is freed is anybody's for a moment, so a quick enough program can still win it.
  `TestSavedMessagesBesideAProgramThatWinsAllFreedRoom` is the expected failure: 20 of 20 stay unconfirmed, and all reach the log once there is room (simulated).
  A cure would have to write records into blocks that the log already owns, which changes how its end is found. We have not tried that.
