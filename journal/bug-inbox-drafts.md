# The example inbox dropped a draft, or blocked all of them

- **Found by** two models acting as testers, at c127f9f and 26c565d.

| How it showed (real) | Cause | Fix |
| --- | --- | --- |
| After a wipe, a draft was refused for good | 404 was final, yet a wiped node starts in no channel | It waits, and says why |
| An answer to history that the node skipped blocked its channel | 409 was waited for without end | It syncs, tries again, and then sends without the ID |
| A pasted ID with a space, or a name that is not ASCII, stopped all channels | They went into the URL unquoted, and the exception left the loop | They are quoted |
| Both examples crashed on a token with a line end, and printed it | The file was not stripped | It is |

- **Tests.** `TestDraftsOutlastAWipe`; cases `inbox_drops_draft_after_wipe`, `inbox_stuck_behind_answer`, `inbox_draft_blocks_all` and `examples_token_line_end`.
- **Cost.** A draft for a channel that the node never joins waits for good. One channel's sync can hold up the others' drafts for 15 s.
