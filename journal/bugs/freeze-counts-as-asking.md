# A freeze counted as time spent looking for further holders

- **Found by** a model acting as tester, by reading 0fe3b940.
- **How it showed** (simulated). A phone was frozen for 15 s, a second after its message's first receipt. It then called the message confirmed with one holder, though it had not dialled the others for 10 s.
- **Cause.** The wait was the time on the clock since that receipt.
- **Fix.** When the node notices a freeze, the outbox takes the time since its last tick out of each wait.
- **Test.** `TestAFreezeIsNoTimeSpentDialling` fails without the fix.
- **Cost.** Each freeze can take up to 2 s of real waiting out too.
