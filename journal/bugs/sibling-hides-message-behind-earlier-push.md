# A keeper hid a message behind an earlier push

- **Found by** a model, in the recorded run 84002 of `pushes_run.py` (`keepers=3,owned,twins,flaky,purges,clocks,churn`), at 62545ba5.
- **How it showed** (real). One of 712 owed pushes never came. Phones got the ID of a concurrent message instead, some for the second time. Apps drop such duplicates.
- **Cause.** One keeper had pushed X. Another came back, logged Y before X, pushed X as its newest, and said that it had pushed all. The first believed that.
- **Fix.** That answer lists the IDs that were pushed. A keeper that finds an earlier push's message there, in place of its news, pushes that news itself.
- **Test.** `TestAKeeperThatLogsInAnotherOrderHidesNoMessageBehindAnEarlierPush`, seen to fail. The seed then passed too, which shows little, since real runs differ in timing.
- **Cost.** Up to two IDs in that answer, and their look-ups. Keepers of bd7c819 list none, and are believed.
