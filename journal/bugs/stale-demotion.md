# A demotion from a node that was behind did nothing

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The owner's phone had not heard of an appointment. Its demotion got 204, and the key stayed a moderator (real).
- **Cause.** A failed Sync mattered only if the draft was a Lower, and here there was none.
- **Fix.** Only a raise goes ahead unsynced. The owner's then fails with `ErrPartial`, unless it knows no third member to ask.
- **Tests.** `TestACallHasItsEffectAndHarmsNobodyElse`; case `moderation/demotion_from_stale_node_works_or_fails`.
- **Cost.** Offline, giving a key the role that it seems to have is `ErrPartial`.
