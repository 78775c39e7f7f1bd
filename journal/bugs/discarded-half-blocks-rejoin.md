# After a discard, a member that joined again could not send

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A long message was lost, a short one got out, and their author discarded the channel and came back. Its sends were refused until a give-up (real).
- **Cause.** Its recovery waited for a comparison, and none ends while a message is missing.
- **Fix.** It now shares a plain copy's rule for having all that can be had. That ends the wait only while no known member is absent, since one may hold the message.
- **Tests.** `TestAHalfSentMessageThatWasDiscardedDoesNotBlockARejoin` fails without the fix. `rejoining/can_send_after_discarding_half_sent_message` passes (real).
- **Cost.** None. The others' `Sync` still fails until they give the lost message up.
