# After a rejoin, a retry under a known key was refused

- **Found by** a model acting as tester. bd7c819 does it too.
- **How it showed** (real). While the node recovered, the retry got 429 and not its first ID. Nothing was lost or doubled.
- **Cause.** `checkRecalled` refused until the log had the message again, since the node has deleted its own copy. But a leaver keeps only the keys of messages that were confirmed or that it got from others, so the ID is right whether or not this log has it.
- **Fix.** The retry returns the ID at once.
- **A trap.** With only that, the message's state was `Unknown` until it came back, and `WaitConfirmed` would have failed. An app could take that for a loss. So the state of a message whose kept key says that it was confirmed is `Confirmed`.
- **Tests,** seen to fail before: `TestARetryUnderAKnownKeyWorksWhileARejoinedNodeRecovers`; case `retries/known_key_is_answered_during_rejoin`.
