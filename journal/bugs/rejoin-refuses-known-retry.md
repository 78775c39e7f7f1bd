# After a rejoin, a retry under a known key is refused (open)

- **Found by** a model acting as tester. bd7c819 does it too.
- **How it shows** (real). While the node recovers, the retry gets 429 and not its first ID. Nothing is lost or doubled.
- **Cause,** by the code. `checkRecalled` refuses until the log has the message again, since the node has deleted its own copy.
- **Fix.** None was tried.
- **Test.** Case `rejoin_refuses_known_retry`, expected to fail.
