# One unanswered pin stopped all confirmations

- **Found by** drawn seeds 911648 and 946326 at c127f9f, traced by a model acting as tester.
- **How it showed.** A member called its departure off. Its later messages reached everybody and stayed saved (real and simulated).
- **Cause.** A pin on its expired head stayed open, and a silent neighbour was asked only that same question again.
- **Fix.** The newest message is asked about beside any pin, and a leaver has [no pins](../the-roll.md).
- **Tests.** Seen to fail before: `TestPinThatNobodyAnswersHoldsUpNoMessage`, `TestMessagesAreConfirmedAfterADepartureIsCalledOff`. Case `confirmation/works_after_rejoin`.
- **Cost.** None.
