# In a browser, the retry of a void message succeeded

**Symptom.** A tab saved a message offline, and a moderator muted its key meanwhile, which made the message void. A `send` with the same idempotency key then
resolved with `alreadySent`, even after the role was given back. An app that retries its drafts would drop this one, although no member is shown it.

**Cause.** The node's reply has the state `void`, but the npm package left that field out of its result.

**Fix.** Such a `send` fails with `not_allowed`, as `waitConfirmed` does. A field in the result, like Go's `Sent.Void`, would have been easy to overlook.

**Test.** `TestWebRetryOfAVoidMessageFails` got "ok" before the fix.
