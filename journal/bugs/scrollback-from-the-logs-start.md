# The manual's way to scroll back left messages out

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A member had written three lines offline, and had later trimmed them. Paging back from its log's first message never reached them (real, 3 of 3 runs).
- **Cause.** Logs have no agreed order. The member had logged those lines before a backlog, and the keeper after it.
- **A first fix** changed only the manual, which then said to page back from `Latest`, and to drop the posts that the app has. We left the calls as they are. If `Before` also returned later entries, an app that pages from `Latest` would get those twice.
- **Fix.** The node notices when the app previews the log's first message. With a `Before` from that position it names the last trimmed ID of each author's chain, which it finds at the heights of its own cut. The keeper ends the page with those of their ancestors that it has logged later. Other pages are as before.
- **A bug in the fix.** If such messages filled the page, the next pages came by the same position again, and paging never ended. The node now names no IDs right after a page that has come back to there, and the app gets some messages that its log has. At first it forgot the position instead, and a further tester showed that a second pass from there was incomplete.
- **Not chosen.** Reading the member's log for cites of trimmed messages takes as long as that log is. The keeper has no index of messages by height that could find them alone.
- **Tests.** `TestScrollingBackFromTheLogsStartReachesAllThatWasTrimmed` fails without the fix. The case `previews/scrollback_from_the_logs_start_reaches_all` has the tester's steps, and `previews/scrollback_reaches_all_that_was_trimmed` pages from `Latest`.
- **Cost.** That one request reads the ledgers of trimmed IDs, and carries up to 23 KB. From a position that the app has kept across a restart, beside older keepers, past 1,024 authors, or for IDs that the node has forgotten, this way can still miss such messages.
