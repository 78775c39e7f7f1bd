# A holder that returned brought only some of what had been given up

- **Found by** a model reading the code. It was shown only in the simulator.
- **How it showed.** An app gave up 12 messages. Their holder returned an hour later, and some never came. They had been reported as gaps.
- **Cause.** What follows them was delivered, so no head led to them. A new neighbour was asked for only the last eight gaps, and only once, so one lost packet lost a message too.
- **Fix.** It is asked for all the 256 listed gaps that never spread, 16 a second, each until it says that it lacks the message, and eight times at most.
- **Test.** `TestAllThatWasGivenUpComesFromAHolderThatReturnsMuchLater` fails without the fix.
- **Cost.** Two small frames for each such gap and each new link.
- **Later.** Gaps that were older than the last 256 were not asked for. [Now they are](../refilling-gaps.md#one-rule-and-a-stored-reason).
