# After a browser crash the page stopped sending in a channel

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** The browser is killed just after a send. The draft is back in the composer, and the user presses Enter. No later message of that channel was sent, even after a reload.
- **Cause.** The browser stores lazily. The draft came back with its key and got a new time of writing, so the node answered `key_reused`. The page took that for a passing fault.
- **Fix.** Each edit draws a new key, so that answer means that this text is saved. The page drops the draft and goes on.
- **Weighed.** Showing it as not sent would be false, and would invite the user to post it twice.
- **Cost.** None.
- **Test.** `TestDraftThatAKilledBrowserBringsBackHoldsNothingUp` failed before the fix. The case `chat/page_sends_each_line_once_if_key_is_reused` passes.
