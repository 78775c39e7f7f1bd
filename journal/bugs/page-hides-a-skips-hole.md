# The chat page hid a skip's hole, and misled a reader who was far behind

**Found by** testers, which were models, using the page in Chromium.

| What happened | Cause | Fix |
| --- | --- | --- |
| After a skip, message 432 was followed by message 3,451 with no mark | The page only counted the gaps | A divider stands before the first row that is as high as a gap. One skip left gaps at two heights, so dividers keep ten rows apart. That needs nothing stored, so it holds in every tab, and for gaps that were given up. The page also says if a skip may have passed a mention. |
| A skip, or the end of a catch-up, showed the oldest unread message | The preview closed over a log that was still at the reader's old place | The log goes to its end, unless the user was reading it. After a catch-up, what lies above stays unread. |
| The count fell and "@" went near the end of a catch-up | Summaries counted only over 500 behind, a failed one counted as 0, and a mention was dropped before the page had found it in the log | A channel is counted until it has caught up. The node's estimate serves until the first summary. |
| A preview that could not load was blank | Its errors went only to the console | It says that it is waiting, or why it failed. |
| A removal closed the preview's pictures, and its author became "anonymous" | The whole window was drawn again | Only that row and its quotes change, with the names that the log uses. |
| A reply showed twice, and a click on an old question did nothing | The preview and the pending messages did not know of each other | The pending row gives way. The quote opens in place. |
| The page said "up to date" with all keepers down, beside one member | The status does not say whether keepers answer | The page's regular check asks for the keepers, and a banner follows two misses. |

**Tests.** All are in `apptest/browser/skipping_test.go`. Their node is paused, and the page is told that it is far behind, since a real catch-up on loopback is over too soon.
