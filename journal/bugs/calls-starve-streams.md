# Calls starve streams under a small budget

- **Found by** the drawn seeds with `--brief --tunnels`, on the first build with the feed (simulated). Five of 150 failed, such as 93100107 and 93100110. It was never released.
- **How it showed.** A phone opened a read in every wake for 40 minutes, and got no byte.
- **Cause.** Answers to calls never wait for a keeper's egress budget, but they are charged to it. In those seeds the budget was 1 to 4 KB a second, and the siblings' polls alone took more. So the budget was always in debt, and streams waited for ever.
- **Fix.** Calls count for half of the budget at most. The first turn of a read is no longer cut short either, so a short read leaves whole.
- **Test.** `TestCallsThatExceedTheBudgetLeaveStreamsAShare`, seen to fail.
