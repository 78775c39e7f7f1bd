# Two errors misled an app's author, and so did the manual

**Found by** a tester, which was a model, writing a phone app from the manual, and by another that compared the pages.

- **A transfer's path that was a folder, or in none, gave `internal`,** in a download only after the network had been used. Package `mobile` now checks the path first, and gives `bad_request`. The test is `TestAPathThatCannotBeAFileIsABadRequest`.
- **A refused skip said "no room for the message".** `ErrBusy` matches `ErrFull`, and had its text too. It now has only its own. The test is `TestABusyChannelMatchesErrFullButSpeaksOfNoMessage`.
- **The manual** did not say that a running `Follow` counts as reading, or that a large channel is one with many members awake lately. Pages also disagreed on when `Sync` turns to members, which channels a keeper can read, how fast a helper sends, and which gaps a member with a limit takes. Those pages were corrected, and the code is unchanged.
