# A lender uploaded the same useless page in every wake

- **Found by** `TestMoreDrawnLoans/73`, after [loans began to go on where a wake had stopped](parked-loans-come-again.md). That changed which wishes were left standing.
- **How it showed** (simulated). All borrowers had their messages and stayed away. The holder still lent 6 KB to one of them in each wake, as it would have for the hour that a wish lasts.
- **Cause.** The keeper still held that borrower's last wish. The lender's first page added nothing to the tray, so the keeper asked for no more. Its next order was the same, and so was the page.
- **Fix.** A tray remembers the last lender whose loan has changed nothing in it, and gives that one no order until the borrower wishes again. Other lenders are still asked.
- **Test.** That seed, seen to fail.
