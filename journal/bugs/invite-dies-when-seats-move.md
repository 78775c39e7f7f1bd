# An invite led nowhere once its seats had moved

- **Found by** a model acting as tester, at bd7c819 (`cases/keepers/invite_outlasts_moved_replicas.py`).
- **How it showed** (real). After `add` and `drain` had moved a channel's three seats, a newcomer got nothing, though the keepers in its invite were listed and running.
- **Cause.** The newcomer dialled them only as members, and a keeper that has let the channel go has no secret to answer with.
- **Fix.** A newcomer that has found nobody for 0.5 s asks them for their list, and dials the channel's present seats. We had thought that this takes the fleet's key, but a keeper's own will do, and the invite has that.
- **A fault of the first fix,** found by a model acting as tester (`short_wakes/old_invite_works`). It waited 3 s in each wake, so a phone with wakes of 2.5 s never joined (real).
- **Rejected,** by argument. Storing that list would let an old invite spread a fleet that the channel has left.
- **Test.** `TestAnInviteLeadsOnFromKeepersThatHaveLostTheirSeats` fails without the fix.
- **Cost.** Three calls at ever longer pauses, while a newcomer is alone.
- **Left.** See [what keepers cannot do](../what-keepers-cannot-do.md).
