# A paused channel is still pushed, in two ways (open)

- **Found by** a model acting as tester, at 330eb025 (`cases/subscriptions/leave_ends_pushes_despite_paused_rejoin.py`).
- **How it showed** (real). After an offline `Discard`, `Join`, `Subscribe` and `Pause`, the discarded endpoint went on getting pushes. So did a channel that restarted paused after a full disk had refused its `Resume` (`subscriptions/pushes_follow_status_after_unstored_resume`).
- **Cause.** By the code, the farewell waits for a subscription that the paused channel never offers. And keepers are told of a `Resume` before it is stored.
- **Fix.** Not tried.
- **Test.** The case, which is expected to fail.
