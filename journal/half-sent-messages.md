# Who must wait for a message that was only half sent?

A long message is only offered, so its caption can overtake it. If the author then sleeps, a server parks the caption and finds the long one missing.
It named that ID in its answers, like a head, and so every member's `Sync` failed although their logs equalled the server's (`half_sent_fails_all_syncs`, real, found by a model acting as tester).

Missing IDs were named for the sake of trimmed history: a member with no link to one that trimmed it would never learn of its gap. So an answer now names
a missing ID only if the search found that members have had it. The case passes (real), and so does `TestAHalfSentMessageHoldsUpOnlyThoseThatHaveItsSequel`.
Members that hold the caption still fail their own `Sync`, until the author returns or they give up, by hand or [after a time](giving-up-after-a-time.md).

## The author's half, not built

The author could hold a message back until some neighbour has its long predecessor. That breaks no promise, but we argued against it.

- It narrows the fault and does not end it. A short predecessor can be lost too, the one neighbour can die, and a carrier can die between two bundles.
- The author's answers name her saved messages. A neighbour that syncs while she is linked waits for the caption anyway.
- Every message after a long one would wait a round trip more.
- If she never returns, nobody learns that anything was lost. Now the server reports it, and can show the caption.
- Twelve cases reach their setting by letting a short message overtake a long one, and would need another way.

## Should those who hold the caption sync too?

A model acting as tester showed that one lost packet and a suspended phone are enough (`lost_packet_fails_all_syncs`). With ten phones that woke briefly, 15% loss and six messages a second, 3 of 129 syncs failed so (real).
We left it. The manual promises that `Sync` fails while a message is missing, and `sync_succeeds_while_missing` checks that in the same setting. Passing only the 30 s before the report would make `Sync`
succeed at 5 s and fail at 35 s, with nothing changed. The error says that messages wait, the log can be read all the same, and `GiveUpAfter` bounds it.
What could make it rarer is to send an unacknowledged short predecessor again beside its successor. We have not tried that.
