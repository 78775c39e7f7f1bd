# Messages that had come back still counted as lost

**Found by** a model acting as tester, on a real node whose volume was mounted late.

**How it showed.** `outbox_lost` still said 5 after all five messages were back and delivered.

**Cause.** A start with no outbox counts the losses from the note of the last message, and stores the count with the recovery. Nothing ever lowered it.

**Fix.** When the recovery ends with that last message in the log, and nothing from the oldest of them on was given up, the count returns to 0 (`internal/proto/engine/lostcount.go`).

**Test.** `TestMessagesThatComeBackNoLongerCountAsLost` failed before the fix.

**Not covered.** If only some come back, the count stays as it was, and is too high.

**Cost,** by the code and not measured. None in time or disk.
