# Long offline outboxes stalled a kept channel for minutes

- **Found by** a tester, which was a model, with `cases/load/offline_outboxes_merge.py`.
- **How it showed** (real). Twenty authors woke with 3,000 messages each. Members got about half, and then none for a minute at a time. It took 493 s.
- **Causes.**
  1. `Graph.Gaps` looked up every parked bundle in the log, several times for each packet. An offline branch has low heights, so each look-up opened and searched every index.
  2. An author deposited its messages alone, although it had logged them in bundles. Every log got the outbox in two or three forms.
  3. Parts of an outbox reached the packer by the mesh, and were parked. It packed the stretches between them one bundle after another.
  4. A reader could go down a branch by a few bundles for each request. The feed's repair has its own entry.
- **Fix.** The graph keeps its gaps and its oldest news up to date. Indexes get filters and stay open. A deposit carries the author's bundles. The packer parks a page behind its parked messages. [The decision](../merging-offline-outboxes.md) has the figures.
- **Two bugs of that fix.** A keeper names the gaps only of a message that is parked alone, so a bundle that followed an unkept message was uploaded again and again. The messages now go alone after one such try.
  And a second tester, also a model, found that on 64 kbit/s a bundle took longer than a wake of 2 s: 16 messages were confirmed in 14 wakes, against 84 before. On a thin line messages now go alone, and 108 are.
- **Tests.** These fail without their part of the fix: `TestQuestionsOfEachPacketDoNotGrowWithWhatIsParked`, `TestLookupsAmongOfflineBranchesReadOnlyTheSegmentThatHasTheID`, `TestKeepersLogAnOfflineOutboxInItsAuthorsBundles`,
  `TestAPageOfAnOutboxDoesNotWaitAtEachOfItsParkedMessages` and `TestAPackedOutboxBringsTheKeepersWhatItFollows`. The thin line has the case `short_wakes_upload_a_packed_outbox`.
- **Cost.** A store may hold up to 32 files open in place of 2, within the folder's bound on descriptors. Its filters stay within the same 640 KB. A parked bundle takes about 40 more bytes.
