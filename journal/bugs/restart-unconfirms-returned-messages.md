# A restart took back the confirmation of messages that had returned

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A restored node got back 6,000 messages, and called some of them confirmed. After a clean restart 252 to 320 of 320 were only saved again (real).
- **Cause.** The app was told at once, and the list of the rest was stored only when no message was being asked about.
- **Fix.** The list is stored as confirmations come, and the app is told after that commit.
- **Tests.** `TestConfirmationOfAReturnedMessageOutlastsAPowerLossWhileOthersWait` fails without the fix. The case is `restores/returned_message_stays_confirmed`.
- **Cost.** The settings hold up to about 10,000 IDs meanwhile. So their writes are spaced by a second for that many, and a confirmation comes that much later.
