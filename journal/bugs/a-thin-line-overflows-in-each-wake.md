# Each short wake overfilled a thin line anew

- **Found by** a test that failed after an unrelated change of timing. A sweep of line speeds then showed that 600 KB never arrived in 200 wakes of 2 s at 64 kbit/s, if the line's queue held one packet (simulated).
- **Cause.** After a sleep the window tripled in each round trip, even if it had just lost 43% of its packets. The first lost packet held up all that followed, and its repeats were lost in the same queue.
  Apart from that, each wake asked all three keepers by name for the gaps of the last one, and all three sent even a long bundle whole. On real processes that once starved the feed for 25 runs.
- **Fix.** A small window that has lost over 30% starts again gently. The wakes fell from over 200 to 78 at 64 kbit/s, and from 49 to 37 at 96 kbit/s. Such a question now gets one byte of each bundle, once in a wake. With 512 bytes, asked again at each stall, the answers still starved 2 real runs of 8.
- **Tests.** `TestShortWakesAddUpOnALineWhoseQueueHoldsOnePacket` and `TestAGapFromAnEarlierWakeIsNotSentByAllThreeKeepers`
- **What is left.** A new process does not know the last one's window.
