# After a join from now, a wait for an earlier message to be kept never ended

- **Found by** a model acting as tester, after 0fe3b940.
- **How it showed.** A member left, joined from now, and retried a send. It got the first ID, and its wait for `kept` ran out although the keepers held the message (real).
- **Cause.** The member could ask only by offering the message, which it no longer had.
- **Fix.** It asks about the ID alone.
- **Tests.** `TestAMessageFromBeforeAJoinFromNowIsFoundToBeKept` fails without the fix. The case is `rejoining/retry_is_called_kept_after_rejoin_from_now`.
- **Cost.** None.
