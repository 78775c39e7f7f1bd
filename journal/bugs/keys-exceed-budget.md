# Idempotency keys took a disk budget to over four times its size

- **Found by** a model acting as tester, at c127f9f (`cases/retention/keys_fit_the_disk_budget.py`).
- **How it showed.** Four channels with 15,000 keyed sends each took 9.3 MB of a budget of 2 MB.
- **Cause.** The last 10,000 keys of each channel outlived their messages, whatever the budget. They take 1.6 MB or more, and the budget could squeeze only the log.
- **Fix.** Keys of trimmed messages go, oldest first, while the keys and the record of trimmed IDs take over half of a channel's share. The last 256 stay, and so does every key whose message is in the log.
- **A first try** stopped there, at 3.2 MB: the keys of short messages take as much room as their log. So the half of a share that history is sure of now includes its keys. That gives 2.4 MB (real). The rest is the least record of IDs, 256 KiB a channel.
- **Not built.** Shorter rows. Two copies of 10,000 keys would still be over the share.
- **Test.** `TestKeysOfTrimmedMessagesYieldToABudget`, which fails without the fix.
- **Cost.** Under a share of less than about 10 MB, a retry whose message is trimmed, and is more than 256 keys back, may post again. The manual had two lifetimes for a key, and the shorter always holds. Without a budget nothing changes.
