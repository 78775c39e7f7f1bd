# An answer was refused for good while the log was being cut

**Found by** a model acting as tester, on real nodes: `cases/order/answer_during_trim_is_retriable.py`.

**How it showed.** For the 2 s of a cut on a slow disk, answers to a message that was in the log before and after got 409 `unknown_answer`.

**Cause.** The store is closed during a cut, so lookups fail, and `Send` judged the answers before it looked at the cut.

**Fix.** A message that is not found during a cut gives the recovery's error, for which `Send` waits.

**Test.** `TestLogIsCutBackByACommit` now sends an answer during the cut, and failed before the fix. The case passes.

**Cost,** by the code and not measured. Such a send waits for the cut, where it failed at once.
