# A message that the app had read was pushed six times

- **Found by** a tester, which was a model. In half of the channels of a phone with links, the last line was pushed every 20 s after the user had read it.
- **Cause,** from a log of each report. The phone reported its reading to the first keeper with which it had a session, which need not be the one that pushes. And a report counted only if it named exactly that keeper's heads at that moment.
- **Fix.** The report goes to the keeper that pushes, and opens a session unless the channel is busy. The keeper holds the reported heads until it has them, and then checks whether they cover its log.
- **Tests.** `TestAMessageThatALinkedPhoneHasReadIsNotPushed`, and the case `pushes/read_message_is_not_pushed_again`.
- **Left.** A keeper that the phone does not watch pushes at once, so one push can cross the report. The report then ends the reminders. A report that is under way when the node sleeps is not repeated.
- **A tester of the fix** found that the keeper which took over in a rolling restart pushed the message again, since only one had been told. The report now goes to all that have a session: `TestAMessageThatWasReadIsNotPushedByTheKeeperThatTakesOver`, and the case `pushes/message_read_in_open_app_is_not_pushed_again`.
- **Another tester** suspected that a sibling which [stands in](no-sibling-for-one-failing-service.md) hears no report. In the simulator it did remind a linked phone of what that had read, if the two had no session.
  The report now goes to all three keepers unless the channel is busy, which can cost two handshakes. `TestASiblingThatStandsInRemindsOfNothingThatWasRead` failed without that.
