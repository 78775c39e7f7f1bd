# A join from now that was pending at an upgrade skipped later messages

- **Found by** a model acting as tester, at 6ded60e4 (`cases/upgrade/format5_pending_from_now_skips.py`).
- **How it showed** (real). A node joined offline on bd7c819, and was upgraded before it met anybody. It lacked 19 of 20 messages written since.
- **Cause.** A join with no date counted as just made.
- **Fix.** It counts as of any age.
- **Test.** Seen to fail before: `TestAJoinThatAnOlderVersionHasNotDatedMayBeOfAnyAge`.
- **Cost,** by the code. Such a member fetches the whole history.
