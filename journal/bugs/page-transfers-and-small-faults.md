# A hung upload blocked the chat page's others, and smaller faults

**Found by** testers, which were models, using the page in Chromium.

| What happened | Cause | Fix | Test |
| --- | --- | --- | --- |
| One hung upload held up all later ones | Files go one at a time, and none could be ended | Each can be cancelled. Without that, a silent store still takes four minutes to fail. | `TestAHungUploadCanBeCancelledAndAFileKeepsItsNameAndQuestion` |
| A file was saved as "attachment", and ignored "Replying to" | The post had only the reference | It has the name, which is shown without characters that could disguise its ending, and the question. | The same |
| Six slow downloads stopped the chat, as uploads once did. This was found by looking for the same mistake. | Each held one of the browser's six connections | Two run at a time. | `TestSlowDownloadsDoNotStopTheChat` |
| After a restore, an unconfirmed message left the page without a word | The page dropped its copy once the node had saved it | It keeps the copy until a confirmation, and offers it as not sent once the recovery has ended without it. A restore needs a new link, and so a reload, which rules out a copy in memory. | `TestAMessageThatARestoreHasLostIsOfferedAgain` |
| A typed mention mentioned nobody | Only the button stored the whole key | Any author that the page has shown will do. Otherwise, or if two keys begin alike, the page says so. | `TestATypedMentionFindsItsMemberOrSaysThatItCannot` |
| The static page said "The node does not answer" while it downloaded the node | The 2 s limit applied to the first answer too | It says "Starting…". | `TestWebChatPageReportsNoFaultWhileItsNodeIsDownloading` |

The button for new messages now counts only those below. The note on earlier history waits for the log's start. A narrow screen shows "@" and the whole state.

**Left as it is.** A text can arrive before a file that was chosen earlier, since holding it back would stop the chat during an upload. The page cannot tell a lost message from a trimmed one if retention has passed its place, and then offers nothing.
