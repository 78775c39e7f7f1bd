# A follower stayed linked for good after a short pause of the fleet

- **Found by** a tester, which was a model, as a lead in a channel of 104. Its script passed when we ran it once on the old build, so we could not repeat it on real nodes.
- **Likely cause.** The keepers' count of the members decides that phones follow. But a phone in the mesh asked to follow again only if its own count was 100 or more, and the two estimates differ by up to a fifth.
- **Fix.** It asks if either count says so.
- **Test.** `TestAFollowerWhoseOwnCountIsLowGoesBackToTheFeed`, which failed before.
