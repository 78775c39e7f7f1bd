# Old history passed every quota, while a sibling's messages could fail to

- **Found by** a model acting as tester, at 00d65edb (`cases/quotas/old_history_stays_within_quota.py`), and by seed 849 of `--brief`.
- **How it showed** (real). Keepers stored 3.07 MB under a pass for 300 KB. In the seed, a full keeper never copied what its siblings had logged.
- **Cause.** Everything under a sibling's highest head was exempt, and the size was read only after each commit. A fetch by link did not raise that height.
- **Fix.** Late history has a height of its own, which only a lacking head raises, or what that waits for. We first left those ancestors out, and a tester found a full keeper that never copied them (`cases/quotas/full_keeper_takes_low_branch.py`). Each way of fetching raises it. The size is read for each bundle. The case now stores 307 KB.
- **Test.** Seen to fail before: `TestOldHistoryDoesNotPassAQuota`, `TestAFullKeeperCopiesTheLowAncestorsOfASiblingsHead`, and seed 849.
- **Cost,** by the code. A sum over the segments for each bundle.
