# A wait for kept ended early, and did not say kept

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** After a rejoin, `GET /messages/ID?until=kept` answered `confirmed` without `kept` in 6 to 8 of 10 waits (real, 3 of 3 runs).
- **Cause.** The short reply for a message that the log lacks had no such field.
- **Fix.** It has the field.
- **Tests.** `TestAKeptMessageThatTheLogLacksIsCalledKept` fails without the fix. The case is `rejoining/wait_for_kept_says_kept_after_a_rejoin`.
- **Cost.** None.
