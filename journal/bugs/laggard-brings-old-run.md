# A laggard's head brought 256 old messages

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A member that had joined from now met one that had fallen asleep after an old album. It downloaded all 40 photos, and trimmed its ten newest lines for them. The same hit a member that had given the album up (real, 2 of 2 runs each).
- **Cause.** A cut names only its last 256 bursts exactly. Any older lone message could be a restored folder's, so the member followed its author's run, whatever its room.
- **Fix.** Under a gap or a skip, a head that nothing waits for brings no run. Its cites become gaps if the member wants them, and come in stretches. A member from now first [asks the neighbour what it had at the join](../had-owed-or-declined.md#a-laggard-or-a-restored-folder). Under a byte limit a run also ends once a stretch's bytes are parked.
- **Tests.** `TestALaggardBringsNoHistoryFromBeforeAJoin` and `TestALaggardsHeadPushesOutNoNews` fail without the fix. The cases are `from_now/laggard_brings_no_history_from_before_the_join` and `gaps/laggards_old_head_pushes_out_no_news`.
- **Cost.** The head itself still enters the log, marked `Late`. A member from now fetches it twice, and one cut from that neighbour. A neighbour that got the old history only after the join still brings the run.
