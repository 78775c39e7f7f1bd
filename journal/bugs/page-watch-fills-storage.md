# The page's watch filled its storage, and kept no text

- **Found by** a model acting as tester, on real nodes, at 00d65edb.
- **How it showed.** With 1,000 own messages in each of 28 owned channels, the page could not send. And it offered Edit on an empty row, once retention had taken a void message.
- **Cause.** The watch shared localStorage's 5 MB with the drafts, and left the text to the node.
- **Fix.** It is in IndexedDB, with the payloads. A payload goes when it is erased, discarded or out of the last 1,000, or the channel is left. Earlier items are moved over.
- **Tests.** `TestAVoidMessageKeepsItsTextAfterATrimAndTakesNoRoomFromDrafts`, seen to fail before, and `TestMessagesThatAnEarlierPageWatchedAreWatchedStill`; cases `chat/page_watch_leaves_storage_for_sends` and `chat/page_shows_author_text_of_void_message`.
- **Cost.** The browser keeps its user's own texts past the node's retention. Each send in an owned channel waits for one more write.
