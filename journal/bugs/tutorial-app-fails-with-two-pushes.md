# The tutorial's app failed with two pushes at once, and reordered drafts

- **Found by** a tester, which was a model. The first push to end put the whole node to sleep, so the other channel was not fetched. It also read that a later draft could pass one that had got `busy`.
- **Cause.** The app did not count its background work, and submitted each draft by itself.
- **Fix.** The node sleeps after the last piece of work, and a channel's drafts go in order up to the first failure. The manual's other recipes for a push say so too.
- **Tests.** `TestTheNodeSleepsOnlyAfterTheLastPush`, `TestNoDraftOvertakesOneThatHasFailed`, and the case `api/tutorial_app_fetches_two_pushes_at_once`.
