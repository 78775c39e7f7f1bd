# A brief waker passed expired history eight IDs at a time

- **Found by** seeds 56001960 and 56001868 of `skein-lab fuzz --brief`. Both pass at 00d65edb, and we suspect that loans exposed this.
- **How it showed** (simulated). Newcomers gave up over 100 IDs, in one search after another, and were not through after 40 minutes.
- **Cause.** A parked bundle watches eight of its cites. A link lists the others after two looks, which outlast a short wake, and a visit never did.
- **Fix.** Once keepers have denied an ID, a visit asks for all that up to 512 parked messages need.
- **Test.** Seen to fail before: seed 56001960, in `TestSeedsThatHaveStrandedBriefSleepers`.
- **Cost,** by the code. Those messages are parsed at each tick of such a visit.
