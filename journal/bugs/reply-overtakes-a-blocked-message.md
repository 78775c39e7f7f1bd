# A reply to a message that `Blocked` had shown overtook it, with no mark

- **Found by** a tester, which was a model.
- **How it showed** (real). `Blocked` lists the messages that wait behind a missing one, with their texts, and the chat page shows them. Bob replied to one. When the missing message turned up, logs had the reply before its question, unmarked.
- **Cause.** Previews and pushes note what they have shown, so that the next send follows it. `Blocked` noted nothing.
- **Fix.** It notes the authors and heights of what it lists. While anything is blocked, the node's messages name those in an optional extension. A reader that logs a named message afterwards marks it `Late`.
- **A tester of the fix** found that a list of many authors marked later messages too, since nothing asked whether they follow the reply. The case is `order/listing_blocked_messages_marks_no_later_one`.
- **Tests.** `TestABlockedMessageThatWasShownIsMarkedIfAReplyComesFirst`, and the case `order/reply_follows_blocked_message_that_was_shown`.
- **Cost.** About 10 bytes for each such author in each message, and a write of the settings when the list grows. Past 14 authors, any message between the listed heights is marked unless it follows the reply. An app that lists blocked messages without showing them causes marks too.
  A reader of an earlier release sets no mark.

The order itself is still reversed. Each way to keep it breaks a program that follows the released manual:

| Option | What it breaks |
| --- | --- |
| Cite what `Blocked` has shown, as for a preview | Every later message of that member waits behind the missing one, even in its own log. The manual says that all other messages keep flowing. |
| Refuse sends after such a call | The same |
| Give no payloads | Apps that show the waiting texts get empty ones. |
