# Fourteen faults of the chat page

**Found by** a model acting as tester, in Chromium, at c127f9f. Each has a test in `apptest/browser` that fails on the page as it was.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Undo brought one channel's text into another's composer | The browser keeps one undo history for an element | Each change of channel takes a new element | `TestUndoBringsNoOtherChannelsText` |
| A message shown as "Not sent" was posted after a join | Only the display knew that it was stranded | It is stored as refused | `TestMessageShownAsNotSentStaysUnsentAfterAJoin` |
| "Show later messages" failed for good at a hole left by retention | Two of three callers handled a lost position, each in its own way | `#around` handles it for all, and says how many were removed | `TestHoleLeftByRetentionIsMarkedAndCanBePassed` |
| Unseen messages counted as read after a quick change of channel | A closed room measured its detached rows | A closed room runs no task and measures nothing | `TestUpdateThatIsQueuedWhenAChannelIsClosedMarksNothingRead` |
| A reply was refused for good during a recovery | `unknown_answer` was always final | It is not while the node recovers or catches up | `TestReplyWaitsForItsQuestionInARecovery` |
| After a restore, 150 new messages counted as read; or 6 old ones as unread | The mark was a position, which a restore changes | The mark follows its message's ID | `TestPlaceOutlastsARestore` |
| Sending marked unseen messages read | It moved the mark to the end | The mark stays until the cue is followed or dismissed | `TestSendingLeavesUnseenMessagesUnread` |
| One waiting channel held up sends in all | One flag for all | One sender for each channel | `TestSlowSendHoldsUpNoOtherChannel` |
| A `reply_to` of `..` stopped the ticks | The browser resolved it as a path | Only what looks like an ID is asked for | `TestReplyToAPathHarmsNothing` |
| A message vanished if the node hung just after saving it | Its row waited for the next request | The node's answer draws it | `TestMessageStaysInViewIfTheNodeHangsJustAfterSavingIt` |
| Sending from far back hid the gap to the end | "Following" was taken for "at the end" | The button stays until the window is there | `TestSendingFromFarBackWhileTheNodeIsDownShowsTheGap` |
| "Give up 0 missing messages" | The dialog outlived its reason | It closes | `TestGiveUpDialogClosesWhenNothingIsMissingAnyMore` |
| A channel that had been empty opened at its end | It had no mark, like one that was just joined | Its start is its mark | `TestChannelThatWasEmptyOpensAtItsFirstMessage` |

**Wrong turns.** The first test of the quick change clicked at random moments, and failed on the mended page too, because each visit rightly reads a screenful. It now holds one request back.
The first test of the slow send measured seconds, and failed on a crowded machine. It now takes the page's timeout away.

A new tester then found two wrong counts. If the last message seen never came back, the old index stayed the mark: it now goes by that message's height (`TestMessagesAfterAJoinFromNowAreUnread`).
And after a send, scrolling back marked nothing until the cue was clicked.

An older test lost a click on "Discard" once, on a crowded machine. By reading, the node's two answers can show a channel as open and as left, with the dialog still in front. The page now shows it as one or the other. That was not reproduced.

**Cost.** After each start of the node, one request for each channel with unread messages. A message that was concurrent with the last one read may count as read after a restore.

**Not changed.** The dots of quiet channels that are not open still lag.

## Five more, at a80de10

A model acting as tester found these too. Each test fails on that page.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Paging over a hole left by retention marked up to 90 unseen messages read | The rows were replaced, and the scroll position kept | The view moves to the first kept message | `TestPagingPastRemovedMessagesLeavesTheKeptOnesUnread` |
| A backlog that passed unseen counted as read after a reload | Only the open room remembered it, and the stored mark went to the end | The mark stays whenever the page itself scrolls past an unread row. A history that was just joined is exempt. | `TestBacklogThatPassedUnseenStaysUnread` |
| After a restore, a reader far up had 1,191 "new" messages, and paging failed | The row on the screen overwrote the last message seen, which had yet to come back. The window kept the old log's positions. | A lower message never replaces it. The window is checked at each update, and taken anew around the row being read. | `TestReaderFarUpKeepsTheirPlaceThroughARestore` |
| A refused message "may have been sent" after a restart | A refusal did not clear the doubt | There is [no doubt any more](../repeats-in-apps.md) | `TestMessagesThatAFullOutboxRefusedGoAfterARestart` |
| A refusal in a channel that was not open showed nowhere | | The list of channels marks it | `TestRefusalInAnotherChannelIsMarkedInTheList` |

**Cost.** There is one mark for a channel. So while a passed backlog is unread, the count also includes what the reader sees after it.
