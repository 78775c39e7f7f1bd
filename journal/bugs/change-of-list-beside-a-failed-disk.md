# `fleet add` beside a keeper with a failed disk stopped half of the channels

**Found by** a tester.

**What happened.** One keeper's disk was read-only, and the other two kept everything. `fleet add` or `fleet replace` went ahead without `--force`. The sick keeper could not store the new list, so the new keeper never filled its seats, and those channels kept nothing more. No kept message was lost.

**The cause.** The check before a change refused a keeper that was silent, filling, stuck or mending, and did not look at its disk. Only the wait after the change took such a keeper for silent.

**The fix.** The check refuses if a keeper that the change needs reports a disk error. Replacing that keeper itself still works.

**Tests.** `TestAChangeIsRefusedIfItNeedsAKeeperWhoseDiskFails`, and `cases/fleet_operations/change_beside_failed_disk_stops_no_channel.py`.

**A regression of the later fix.** An idle keeper now tries its disk when the operator asks, and shows the result at the next question. Beside a dead keeper the command had time for only one, so it refused to drain or replace that keeper. The full run of the cases showed that, and so does `TestADeadKeeperIsDrainedFromAnIdleFleetAtTheFirstTry`. The command now asks for up to 10 s in that situation.
