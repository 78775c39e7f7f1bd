# The example inbox stopped sending after an error of its database

- **Found by** a model acting as tester, from the code. The test then showed it.
- **How it showed.** After one such error no draft was sent again, while messages went on arriving.
- **Cause.** The sending thread retried only errors of the network, and ended on any other.
- **Fix.** It retries SQLite's operational errors too, such as a full disk or a lock. Keys make the repeated send harmless. That costs nothing.
- **Test.** `TestSendingOutlastsAnErrorOfTheDatabase` failed before the fix.
