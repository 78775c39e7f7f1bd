# Two browser tests failed now and then

**Found by** a model, in runs of the tests on a crowded machine, at bd7c819. Three copies side by side on five cores made each fail twice within three minutes.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestSendingFromFarBackWhileTheNodeIsDownShowsTheGap` | The page, in 1 of 40 runs. Its last status said 65 messages, though it had read all 251, so it hid the gap. | It goes by the furthest end that it has seen: `TestTheGapShowsThoughTheLastStatusIsOlderThanTheRows`. |
| The same | The test, in 1 of 40. The tab had watched the history arrive, held all 251 rows, and rightly showed no gap. | The tab opens once the node has the history. |
| `TestAModeratorRemovesBansAndAppoints` | The test. The list of members never showed. By reading, it clicked Members while the dialog before was still open, which swallows the click. | `click` waits until no dialog covers its target. |
| The same | The page, by reading. The list was fetched once, and could miss a join. | An open list is fetched each second: `TestAnOpenListOfMembersShowsANewcomer`. |

Both new tests failed on the page as it was. No assertion or limit of the old ones has changed.
