# A budget that is set on a full disk may free nothing (open)

- **Found by** a model acting as tester, on real nodes (`cases/bugs/budget_cannot_free_full_disk.py`).
- **How it shows.** Eight channels of 5 MB fill a volume. A budget of 24 MB is accepted, nothing is trimmed, and sends give 507 until room is made from outside. Nothing is lost.
- **Cause.** Each log is one segment, of which only the front must go. The rest is copied first, which takes 2.6 MB, and the reserve has an eighth of one log at most.

| Thought through, and not built | Why not |
| --- | --- |
| Keep only as much as fits the reserve | It deletes history that the budget allows, for good, to cure a wait that shows its cause |
| Hold back an eighth of all logs, up to a segment | It would cure this case but not one small channel, and every disk would be full sooner. There was no time to test it. |
| Split the segment from its end, in steps that fit | A full fix, and a new kind of step to recover after a crash |
