# A fleet command after an interrupted one skipped the checks

- **Found by** a model acting as tester, at bd7c819 (`cases/fleet_operations/remove_waits_for_drain.py`).
- **How it showed** (real). A `drain` timed out before anything was copied, and `remove` then said "in effect" with 45 seats unfilled.
- **Cause.** The checks looked only at the seats that the newest list moves.
- **Fix.** No change is in effect while any seat is unfilled, and `remove` refuses then.
- **Test.** Seen to fail before: the case. `TestAChangeWaitsForTheSeatsOfAnEarlierOne` has the rule.
- **Cost,** by the code. A change of policy also waits for a refill.
