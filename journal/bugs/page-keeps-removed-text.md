# The chat page kept a removed text, and one reply blanked its preview

- **Found by** a tester, which was a model.
- **A redacted text stayed in a draft's quote,** also after a reload, if the post had only been previewed. The page asked the log, which did not have it. A draft now stores its question's post, author and grant, and the page asks for the verdict. The dialog that removes a post does the same.
- **It stayed in the preview while the keepers did not answer,** since the verdicts were checked only after a page had come. They now have a loop of their own.
- **A reply to an ID with a height of 2^62 blanked everybody's preview.** `ParseID` accepted it, the keepers did not understand the request, and the page dropped all its rows. `ParseID` now refuses a height that no message can have.
- **The case still failed then, and so did its control.** On 0.7 Mbit/s a page of 200 KB took 7 to 23 s beside the catch-up (real), and the chat page gave each up after 10 s. It now waits for a minute. The catch-up does not yield to a preview.
- **Tests.** `TestARemovedTextLeavesADraftAndAPreviewThatGetsNoPages`, and the cases `page_quote_of_previewed_post_is_erased`, `page_preview_erases_post_while_keepers_are_down` and `page_preview_outlasts_odd_reply` in `chat`.
