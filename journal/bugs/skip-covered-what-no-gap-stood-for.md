# A skip covered messages that no gap stood for

A keeper gave a skipper the same cut as it gives a newcomer, which includes the cut that the keeper has itself borrowed for history that it has passed. None of the keeper's heads follows
all of that. So the skipper stopped following the cites of two messages that it had reported no gap for, and logged them in the wrong order. Drawn seeds found this before any release.

The cut of a skip now covers only what the keeper has had. Whatever it has passed is only marked late.

Test: `TestASkipCoversNothingThatItsKeeperHasOnlyHeardOf`.
