# Open: a reply to a message that `Blocked` has shown can overtake it

**Found by** a tester.

**What happens.** `Blocked` lists the messages that wait behind a missing one, with their texts, and the chat page shows them. A reply to one of them does not cite it. When the missing message turns up, logs have the reply before its question, with no mark.

**The cause.** Previews and pushes note what they have shown, so that the next send follows it. `Blocked` notes nothing.

**No fix has been built.** Each of these breaks something that is released:

| Option | What it breaks |
| --- | --- |
| Cite what `Blocked` has shown, as for a preview | Every later message of that member waits behind the missing one, even in its own log. An app that only lists the waiting messages could no longer chat, where the manual says that all other messages keep flowing. |
| Refuse sends after such a call | The same |
| Give no payloads | Apps that show the waiting texts, as the chat page does, get empty ones. This is the only option that keeps both order and flow, and it needs an upgrade step. |

**Test.** `cases/order/reply_follows_blocked_message_that_was_shown.py`, which is expected to fail. It accepts all three options.
