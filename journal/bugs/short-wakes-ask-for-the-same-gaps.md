# Short wakes always asked for the same gaps

- **Found by** a model acting as tester, by reading the code at e7efe676.
- **How it showed** (simulated). Dan had 600 gaps that nobody could fill, and one higher gap that his neighbour held. After 100 wakes of 4 s he still lacked its 40 lines.
- **Cause.** A neighbour is asked for 16 gaps a second, and each link began again with the lowest. Also, the next stretch of a refill was not asked for at once while 16 other questions were queued.
- **Fix.** More than 16 gaps are asked for in a shuffled order. Only questions that have been sent count against asking for the next stretch.
- **Test.** Seen to fail before: `TestShortWakesAskForEveryGap`.
- **Left,** by the code. A visit still asks its keepers from the lowest gap in each wake, but for 256 in a round trip.
