# An invite leads nowhere once its seats have moved (open)

- **Found by** a model acting as tester, at bd7c819 (`cases/bugs/invite_dies_when_seats_move.py`).
- **How it showed** (real). After `add` and `drain` had moved a channel's three seats, a newcomer got nothing, though the keepers in its invite were listed and running.
- **Cause.** By reading: the newcomer dials them as members, and a keeper that has let the channel go has no secret to answer with. Asking for the list takes the fleet's key, which the invite lacks.
- **Fix.** None has been tried.
- **Test.** The case, which is expected to fail.
