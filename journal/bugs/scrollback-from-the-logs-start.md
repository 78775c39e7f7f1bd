# The manual's way to scroll back left messages out

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A member had written three lines offline, and had later trimmed them. Paging back from its log's first message never reached them (real, 3 of 3 runs).
- **Cause.** Logs have no agreed order. The member had logged those lines before a backlog, and the keeper after it.
- **Fix.** The manual now says to page back from `Latest`, and to drop the posts that the app has. We left the calls as they are. If `Before` also returned later entries, an app that pages from `Latest` would get those twice.
- **Tests.** The case `previews/scrollback_reaches_all_that_was_trimmed` follows the new advice, and checks the same as before. With the old advice it still fails.
- **Cost.** An app reads the pages that its log covers too. One that follows the old advice can still miss such messages.
