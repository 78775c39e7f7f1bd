# A message was reported missing while its author was a neighbour

- **Found by** a model acting as tester. It was never released.
- **How it showed.** An author returned with a backlog that the carrier needed 45 s for. A neighbour's `Sync` waited for its newest message, and reported that missing after 34 s (real).
- **Cause.** An author does not serve a message that waits for the carrier, and a search asked only whether it would serve it.
- **Fix.** It claims every saved message, whether or not it would send it now.
- **Tests.** `TestMessageThatWaitsForTheCarrierIsNotMissing`; case `gaps/queued_message_is_not_called_missing`.
- **Cost.** None.
