# A budget that was set on a full disk could free nothing

- **Found by** a model acting as tester, on real nodes (`cases/disk_full/budget_frees_room.py`).
- **How it showed.** Eight channels of 5 MB filled a volume. A budget of 24 MB was accepted, nothing was trimmed, and sends gave 507 until room was made from outside. Nothing was lost.
- **Cause.** Each log was one segment, of which only the front had to go. The rest is copied first, which took 2.6 MB, and the reserve had an eighth of one log at most.
- **Fix.** The reserve covers the copy of a segment, whether or not a limit is set yet.
- **A regression of that fix.** What stays of such a segment is nearly the whole log, so the reserve went on doubling a log that had met its budget: 3.8 MB on disk for a budget of 2 MB (real).
  A log that has come within its byte limit now holds that room only while both fit the limit. `TestLogAtItsByteLimitHoldsBackNoCopyOfItself` fails without that.
- **Test.** `TestFirstLimitFreesAFullDiskOfFewSegments`, which fails without the fix. The case passes (real).
- **Cost.** A node's disk is full sooner by its largest segment: up to 8 MiB. A node with one short log takes about twice that log's size.
- **What is left.** A disk that filled up under an earlier release has no such reserve. Nor has a log that is near its limit and still mostly one segment, if the limit is lowered again.

| Thought through, and not built | Why not |
| --- | --- |
| Keep only as much as fits the reserve | It deletes history that the budget allows, for good, to cure a wait that shows its cause |
| Hold back an eighth of all logs, up to a segment | It would cure the case, but not one small channel |
| Split the segment from its end, in steps that fit | It needs no reserve, but is a new kind of step to recover after a crash |
