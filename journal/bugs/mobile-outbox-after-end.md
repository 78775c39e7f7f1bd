# `mobile` showed an empty outbox after `Leave` or `Close`

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** `Outbox` gave an empty page and no error, which reads as "all confirmed". `SetRetention` gave `bad_invite`.
- **Cause.** The Go API's getters have no error, and give zero values once a channel has ended. `mobile` passed those on as answers.
- **Fix.** Both calls fail as `Send` does. Each costs one more look-up.
- **Test.** `TestEndedChannelIsNotTakenForAnEmptyOne` failed before the fix.
