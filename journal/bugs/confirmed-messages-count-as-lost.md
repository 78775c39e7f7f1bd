# Confirmed messages were reported as lost with the outbox

- **Found by** the author of early confirmation, and shown on real nodes by a model acting as a tester.
- **How it showed** (real). Keepers had confirmed three messages that their author's log lacked. His outbox files were deleted, and the node said that three unconfirmed messages were destroyed. An app would have sent them again.
- **Cause.** The note of the last send counts every message of the outbox, which now includes confirmed ones.
- **Fix.** Nothing counts as lost if a stored confirmation covers the whole note. The node still recovers them before it sends. If an unconfirmed message was lost too, the count can still be too high.
- **Test.** Seen to fail before: `TestALostOutboxCountsNoConfirmedMessageAsLost`, and `cases/promises/confirmed_before_the_log.py SKEIN outbox`.
