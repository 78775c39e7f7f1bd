# `send_seconds` counted the phones' uploads

- **Found by** a tester, which was a model. On an idle fleet, long messages from lines of 250 kbit/s gave a p99 of 0.99 s, beside commits of 0.04 s (real).
- **Cause.** A long message goes to one keeper. The other two get a deposit with no message, which waits until the first has passed it on, and that wait was counted.
- **Fix.** Such a deposit is not timed, and the one that the sibling passes on is. My first fix had only the first half, and left a keeper that gets all messages from its siblings with no figures. The p99 is now 0.01 to 0.02 s (real, one run).
- **Tests.** `TestADepositWithNoMessageIsNotTimed`, which failed without the fix, `TestTheSiblingsTimeALongMessageFromWhenItIsPassedOn`, and the case `fleet_operations/send_delays_leave_out_the_network`.
- **Cost.** A deposit that is passed on is timed from the check of its signatures, and not from the socket.
