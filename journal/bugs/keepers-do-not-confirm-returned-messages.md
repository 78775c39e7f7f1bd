# Keepers' receipts did not confirm a message that had returned

- **Found by** a model acting as tester, after 0fe3b940.
- **How it showed.** A restored phone got back three kept messages. With one keeper down and runs of five seconds, they stayed `saved` through twelve runs (real).
- **Cause.** Only neighbours' receipts counted for such messages, and two of those need ten seconds of one run.
- **Fix.** The member also asks its keepers about them, after its outbox. Two keepers confirm one, as they do any message.
- **Tests.** `TestTwoKeepersConfirmAMessageThatHasReturned` fails without the fix. The case is `restores/returned_messages_confirm_in_short_runs`.
- **Cost.** One round trip for each message that neighbours have not confirmed first.
