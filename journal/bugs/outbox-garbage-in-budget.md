# Empty outboxes overran a disk budget, and pushed history out

- **Found by** a model acting as tester, at f0e81ca. No release had it.
- **How it showed.** With a budget of 6 MB and 3.4 MB of logs, the folder took 7.6 to 8.4 MB, and about 260 messages were trimmed (real).
- **Cause.** [A change for slow disks](../slow-commits.md) let an outbox keep 1 MiB of confirmed messages before a rewrite, not 128 KiB. The budget counts that.
- **Fix.** That change is taken back.
- **Tests.** `TestConfirmedMessagesInOutboxFilesCostABudgetNoHistory`; case `retention/budget_is_not_spent_on_confirmed_outbox`.
- **Cost.** The 20 ms of p99 that it had gained in `slow-disk.toml` (simulated then, not measured again).
