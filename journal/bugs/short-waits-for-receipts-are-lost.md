# A brief waker never confirmed messages that all the others held

- **Found by** seed 50084 of `--brief`, which failed at 2 of 12 timings (simulated). A phone ended with 31 unconfirmed messages, which the other ten members had held for 25 minutes.
- **Cause.** The fleet had lost the channel, and the phone was ended after each wake of about 2 s. The others had given up gaps, so each receipt spoke for one message, and the one for the oldest came after a further round trip.
  That left no time for three receipts at once. One suffices once neighbours have held the message for 10 s in all. But that wait was stored only in whole seconds, and a wake added 0.3 to 0.5 s.
- **Fix.** A sleep stores the wait, as it did already beside keepers that refuse the messages. That costs one write, and only if a message has a receipt and is unconfirmed.
- **What is left.** A process that is killed without a sleep still loses up to a second of the wait.
- **Test.** `TestWaitForReceiptsAddsUpOverStaysOfHalfASecond`. Both timings of the seed pass with the fix.
