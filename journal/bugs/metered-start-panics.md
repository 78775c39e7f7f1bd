# A node that opened metered panicked

- **Found by** a model acting as tester, at 8e355132 (`cases/api/node_starts_metered.py`).
- **How it showed** (real). At every start.
- **Cause.** Our fix for pushes after leaving. Setting the mode ticks the node, whose list of farewells was made only later. No test opened a node metered, so CI passed.
- **Fix.** The list is made first.
- **Test.** Seen to fail before: `TestANodeOpensMeteredOrAsleepOrBoth`.
