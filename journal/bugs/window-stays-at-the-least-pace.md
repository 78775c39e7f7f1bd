# One phone read four packets a second for minutes, on a line of 30 Mbit/s

- **Found by** [the third run of 400,000 phones](../the-third-whole.md). It was that run's only broken promise: one phone lacked 12,846 messages at the deadline.
- **How it showed.** The phone's machine had been cut off for 17 s. From 5 s after that until the end, 215 s later, the phone got four packets a second from each holder that it tried: two mirrors and many helpers.
  Its record of traffic showed that, and four a second is the least pace of its congestion window.
- **Cause.** There were two faults, of which we reproduced each. We have no trace of that phone's window, so it is an inference that they were its faults.
  1. *The way in.* When the loss rises, the window is cut to what the last few spans delivered. A span may hold pauses, as when holders are cut off. A few randomly lost cells then cut a window of 50 to under one.
     In a simulated channel of 300, that happened to 3 of the 90 phones of a partition, just after it healed, and to none on two other seeds. With the fix no window fell under three cells on any of the three.
  2. *The way out.* A window grows only if the server uses its credit promptly. At the least pace the credit waits 0.75 s by the reader's own order, and the allowance for that was a little too short.
     On a simulated line with a round trip of 20 ms, the window then took a minute or more to grow. Nor did it grow while packets were read late, or while another holder was silent.
- **Fix.** A cut goes at most eight times as far as the lost cells explain. A window under three cells grows whatever the delay and the other holders, since only loss can justify it.
- **Tests.** `TestLossAfterPausesDoesNotPassForAThinLine`, `TestAWindowAtTheLeastPaceSoonGrowsOnAQuickLine` and `TestDelayKeepsNoWindowUnderTheLeast` each fail without the fix.
- **What is left.** A window that is rightly cut to the least pace still takes about 20 s to grow, of which 12 s go into learning the line's loss.
- **Our wrong guess** was that the reader's slices were to blame, since the phone's state showed six helpers and six that it had shunned. Those were effects: each holder looked slow.
