# A server that had become slow got eight packets for each call

- **Found by** counting packets and bytes on real nodes under overload. [The journal](../overload-with-the-feed.md#the-causes-of-the-collapse) has the figures.
- **How it showed.** Phones sent 7,400 packets a second for 650 calls, and replaced 20 sessions a second.
- **Cause.** A round trip was measured only from a segment's latest sending. A server that answered later than the timeout always acknowledged an earlier one, so the timeout never grew.
- **Fix.** Earlier sendings count too. The last but one does not, since that halved the speed of uploads on a thin line with a short queue.
- **Tests.** `TestCallsToAServerThatHasBecomeSlowAreSoonNoLongerRepeated`, seen to fail.
