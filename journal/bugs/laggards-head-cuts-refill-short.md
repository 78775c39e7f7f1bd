# A laggard's head hid a hole in the log

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A member with a byte limit had given up 40 lines, and had no room for them. A member that had fallen asleep after line 30 woke, and the first took that line alone. With its limit lifted it got lines 31 to 40, and never 1 to 29. No gap was open, so leavers deleted the last copies (real, 3 of 3 runs).
- **Cause.** Without room, the head was logged with its cites ignored and no gap for them. A refill stops at what the log has.
- **Fix.** Such cites [always become gaps](../had-owed-or-declined.md). A folder that may have such a hole is searched for it once.
- **Tests.** `TestARaisedLimitRefillsUnderALaggardsHead` and `TestAHoleThatAnEarlierReleaseLeftIsRefilled` fail without the fix. The case is `gaps/raised_limit_refills_under_a_laggards_head`. It also passed with a folder in which 0fe3b940 had left the hole (real, one run).
- **Cost.** One more commit for such a head. The search reads the log under the highest automatic gap, in small steps.
