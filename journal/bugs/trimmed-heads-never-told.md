# A visitor was not told of messages that were trimmed before keepers had them

- **Found by** `skein-lab fuzz --brief`, at 00d65edb.
- **How it showed** (simulated). It lacked them with no report, and its `Sync` succeeded.
- **Cause.** Only summaries on links named such heads. Their holders had nothing to deposit, and keepers did not name a hole that their logs did not cite.
- **Fix.** A holder links for them, ever more rarely. Keepers name such holes among their heads, unless nobody seems to have had them.
- **Test.** Seen to fail before: `TestAClientHearsOfAHeadThatWasTrimmedBeforeAnyKeeperHadIt`, and seeds 589, 9142 and 51000251.
- **Cost,** by the code. A visitor links in each wake until it has searched for them. At first its `Sync` waited too, which a tester found to cost a newcomer 30 s (`cases/from_now/sync_ignores_trimmed_head_before_start.py`).
