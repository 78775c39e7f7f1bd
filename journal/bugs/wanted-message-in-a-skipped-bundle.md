# No keeper sent a wanted message whose bundle the reader had parked

- **Found by** printing the readers of the last phones of a drain on real nodes. A few of 480 waited at a gap for 15 s or more, with thousands of messages parked, until they linked.
- **Cause.** A holder stores a bundle without the messages that it had logged earlier, and sends it so. The reader parked such a bundle, listed it to be skipped, and asked its keepers for the lacking message.
  They left that to the scan of their log, which skipped the bundle. We inferred the abridging from the pattern of the gaps, and did not trace it.
  Other readers followed a mirror, and asked no seat for a gap above the heads of their last look.
- **Fix.** A holder sends a wanted message alone if its bundle is skipped. A follower asks the seat that it follows for any gap.
- **Gain.** With 480 phones at 800 messages a second, 99.4% had arrived 50 s after the load. With the fix, 99.95% had after 39 s (real, one run each).
- **Tests.** `TestAWantedMessageIsSentOnceWhetherOrNotItsBundleIsSkipped`, seen to fail. The part about mirrors has no test of its own.
