# A message that keepers held looked unsent for minutes

- **Found by** a model acting as an app's developer, at aa13b6f9.
- **How it showed** (real). A phone woke an hour behind, linked to neighbours and sent. Others read the message in 0.15 s, and `WaitKept` and `WaitConfirmed` took 176-239 s.
- **Cause.** Receipts counted only once the author's own log had the message, and the bundle that brought it back waited for the whole backlog.
- **Fix.** Two keepers' receipts confirm a message at once, and that is stored. See [confirming-before-the-log](../confirming-before-the-log.md).
- **Test.** Seen to fail before: `cases/confirmation/author_far_behind_is_confirmed.py`. `internal/proto/keeper/confirmearly_test.go` has kills, leaving, a full outbox and older folders.
