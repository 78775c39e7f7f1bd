# A join from now inherited a neighbour's low gap

- **Found by** a model acting as tester, at 027ec258 (`cases/from_now/inherited_low_gap_is_filled_or_reported.py`).
- **How it showed** (real). Eve joined offline. An author who was behind then wrote five lines, which Dan gave up. He was her first contact, and she lacked three of them with no report.
- **Cause.** Our fix for joins. Dan took his floor for older than her join, since it lay under what he had by then. A height does not show when a message was written.
- **Fix.** With a gap under its floor, [even one that it has refilled since the join](from-now-inherits-refilled-gap.md), a member vouches only for joins that follow its last skip, or its last start.
- **Test.** Seen to fail before: `TestAMemberThatHasLatelyGivenUpALowMessageVouchesForNoEarlierJoin`.
- **Cost,** by the code. A newcomer that finds no other source gets older messages.
